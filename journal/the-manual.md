# A manual that a newcomer can read

## The problem

The manual had been kept short by packing each rule into one sentence of the project's own terms. Two reviews by models, one of the design and one as a new user, could not say what many of them meant.
"A claim behind a turn that none has" stood in an emergency procedure. *Cut* meant both a partition and a stable point. The page on recovery was a specification, with its commands in the middle.
The pages on performance and testing were mostly past runs, and named 17 commits.

## What was weighed

| Option | Verdict |
|---|---|
| A glossary, and the old sentences | Kept only for the protocol's page, whose reader also reads the code. An operator in an emergency looks up no words |
| Drop the rare cases | No. Each is a limit of a promise, or a step that avoids a second winner |
| Symptom, trigger, remedy, and a page for each reader | Chosen. It makes the pages longer |

Recovery is now numbered steps, with its reference in two pages of their own. What only a library's author needs left the clients' page and the API's.
Past runs went to [figures-of-earlier-formats](figures-of-earlier-formats.md), [long-checks](long-checks.md) and [audits](audits.md). The manual keeps every target, and says which were missed.

## How it was checked

A script listed each number, name in backticks and link to the journal that an old page had and its new pages lacked. Only the audit's last run was on that list, and the journal has it.
That cannot see a changed condition. The rewrite was a model's, and no second reader has compared the two versions.

Three procedures were followed on the demo: `vouch` after three regions were down; `accept-loss` and an import after three disks were wiped; and three new machines at new addresses, in place of a lost majority.
All worked. The last showed one gap: until the loss is accepted, `status` shows the new machines as down, at the old addresses. The page now says so.
The steps for corrupt files, read errors and a loss that was accepted by mistake were not tried again.

## What is left

The messages of `trellis status`, `vouch` and `accept-loss` still say *word*, *cut* and *seat*.
