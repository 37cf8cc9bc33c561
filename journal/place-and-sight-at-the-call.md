# Place and sight at the call, and a rescue on a copy

## The problem

A model testing the libraries found nine bugs in an hour, eight of them in all three. Each was a matter of what happened between two awaits.
An edit got its token and its entry in the log only when it was sent, so whatever came in between could widen it or lose it. And a rescue rewrote the tokens that concurrent calls were using.

## Edits

| Option | Result |
|---|---|
| One ledger with a state for each edit, in place of the log, the calls under way and the unanswered edits | Not built. The outbox reads all three, and about 220 cases hold their present behaviour. The four rules below give the same answers in far fewer lines |
| Always send a waiting removal with the sight of its call | Not built. Every `add` and `remove` in a row would go with parts of tokens, and a chain of a thousand would need joins |
| Forget an edit in doubt once the majority has it and a list has shown it | Dropped on paper. The library cannot know the first: a repeat is answered without `await_after`, a rescue strikes names, and a restarted replica awaits old ids by itself |
| The four rules | Chosen |

1. A removal that may take only what was seen keeps the token of its call. A count tells whether the session has been shown anything since. If not, it goes with the latest token, as before. If so, it goes the way of a replay, which already had a sight of its own.
2. A call that may be repeated or that a text names is sealed in one place when it fails, however early.
3. Only a call's own end enters it in the log.
4. An edit is named until it is answered or can never count. No claim ends that.

## The rescue

| Option | Result |
|---|---|
| Stop the session's other calls during a rescue | Rejected at first: a fresh edit would wait for a claim, and the claim for an edit that is stuck at a dead node. Taken later, with bounds on both waits |
| Let the first stranded call rescue the session, and the others retry afterwards | Not built. Under steady adds behind the cut, each retry is stranded again |
| One rescue at a time, whose tokens every stranded call may carry | Chosen |

The rescue gives a text that stands for the session's tokens up to a mark. The stranded call carries it, and its answer replaces those tokens as any answer does. So a failure needs no undoing.
A read's answer waits while such a call is out, and is asked for again if the session has moved. The first guess was that edits need not wait, since one that races the claim leaves the session as one just after it would. [That was wrong](bugs/steady-edits-outran-every-rescue.md).

A rescue of over 256 edits keeps its copies when the session's token changes, and sends only the new edits, or the last one again. A shorter one begins anew, since a list may have overtaken an answer.

## The test

`sessions-10` drives all three libraries through a gateway that holds every request and answer. It was written after the first fixes, and not before them as planned.
On the libraries from before, 87 of 600 schedules broke a promise: 66 sessions could not read or claim, 19 removals took an unseen add, and 2 left an earlier one.
On the mended ones it found [three kinds of missing run](bugs/runs-that-a-rescue-did-not-name.md), [the steady edits](bugs/steady-edits-outran-every-rescue.md), [two faults of a second rescue](bugs/second-rescue-lacked-what-the-first-had-left.md), and [one bug that is open](bugs/own-unanswered-copy-strands-a-session.md).

It draws no outbox, and leaves the limits on tokens as they are: a burst of 40 adds forces a join. It demands no read or claim in four cases:

- The session has read after an answer was lost behind the cut.
- An edit was answered since the last claim that began in quiet, and the session had edited behind the cut.
- After a burst, the node itself says that an item is in doubt. That was about one schedule in 70 with a cluster of format 6.
- The machine has held a request up for 3 s, so that the library may have given it up.

## The rates

One process with 500 callers, three runs of 4 s each in turn, on five cores of a machine whose load was about 180. The noise is far larger than any difference. Rust was not measured.

| | Before, adds a second | After | Before, µs of CPU each | After |
|---|---|---|---|---|
| Python | 2,894 to 3,990 | 1,977 to 5,239 | 151 to 172 | 129 to 171 |
| TypeScript | 2,073 to 5,355 | 2,059 to 6,204 | 138 to 232 | 114 to 246 |
