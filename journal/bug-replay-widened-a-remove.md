# A replayed claim let the `remove` after it take a later add

Status: fixed for a repeated claim, and for a prepared edit. After a read, a call with only a stored id [cannot be told from a new one](sealed-edits-in-libraries.md#what-no-library-can-tell-apart).

## How it showed

Found by a tester of the client libraries, in all three. Ann stored her token and two ids, claimed tea and removed the milk. Her process died, with the `remove` behind a cut.
Bob added milk and claimed eggs. A new process made both of Ann's calls again, and Bob's milk was gone for good.

## Cause

A repeated claim can be answered with today's list. The session counted that as shown, so the repeated `remove` took all of it.

## Fix

A list that is at a later position than its outcome shows that the call under a given id was a repeat. A `remove`, `set` or decrease whose id is over a second older than that answer is then not sent,
unless the client knows its first terms. The error says to repeat it first, in a session of its own.

A first fix sent such an edit, limited to the lists from before that answer. A second tester showed that a new `remove`, under an id that had been made ahead, was then acknowledged and left what its caller had just read.

## What is open

A read or a watch before the repeat still widens it. So does a repeated claim whose list has gained edits but no position, as after an ordered read.
To count only lists from before the id's time would mend that. But an id may be made ahead of its call, and a new `remove` under it would then leave an item that its caller had just read.
The client cannot tell the two apart. With the token of the call's `Unknown` it need not, since that has the first terms.

## Test

`tests/cases/libraries-19-replayed-claim-widens-a-remove`. With `READ=1` it is expected to fail. `libraries-21-edit-after-a-repeated-claim-takes-nothing` is for the first fix.

## Cost

After such an answer, those edits end in Unknown, even if they are new.
