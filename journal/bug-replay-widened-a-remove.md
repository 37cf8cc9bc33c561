# A replayed claim let the `remove` after it take a later add

Status: fixed for a claim or checkout that has been followed by another. It is open for a read.

## How it showed

Found by a tester of the client libraries, in all three. Ann stored her token and two ids, claimed tea and removed the milk. Her process died, with the `remove` behind a cut.
Bob added milk and claimed eggs. A new process made both of Ann's calls again, and Bob's milk was gone for good.

## Cause

A repeated claim can be answered with today's list. The session counted that as shown, so the repeated `remove` took all of it.

## Fix

A list that is at a later position than its outcome shows that the call under a given id was a repeat. Edits whose ids are over a second older than that answer go by the lists that were shown before it.
Newer edits go by all lists, as before.

## What is open

A read or a watch before the repeat still widens it. So does a repeated claim whose list has gained edits but no position, as after an ordered read.
To count only lists from before the id's time would mend that. But an id may be made ahead of its call, and a new `remove` under it would then leave an item that its caller had just read.
The client cannot tell the two apart. With the token of the call's `Unknown` it need not, since that has the first terms.

## Test

`tests/cases/libraries-19-replayed-claim-widens-a-remove`. With `READ=1` it is expected to fail.

## Cost

A first `remove` under an id that was made before such an answer leaves what only that answer, or a later list, showed.
