# A replayed claim let the `remove` after it take a later add

Status: fixed for a repeated claim, and for a prepared edit. After a read, a call with only a stored id [cannot be told from a new one](../sealed-edits-in-libraries.md#what-no-library-can-tell-apart).

## How it showed

Found in a test of the client libraries, in all three. Ann stored her token and two ids, claimed tea and removed the milk. Her process died, with the `remove` behind a cut.
Bob added milk and claimed eggs. A new process made both of Ann's calls again, and Bob's milk was gone for good.

## Cause

A repeated claim can be answered with today's list. The session counted that as shown, so the repeated `remove` took all of it.

## Fix

The token of a repeated ordered operation covers the agreed list, but adds nothing to what the session's edits have seen.

The libraries used to hold back such a `remove`, if the claim's list was at a later position than its outcome. That missed a list which had gained edits but no position, and made new edits end in Unknown.
Before that they sent it, limited to the lists from before that answer. A new `remove`, under an id that had been made ahead, was then acknowledged and left what its caller had just read.
The first version of the new lattice counted a repeat's list as seen, and the bug was back until the case was run against it.

## Test

`tests/cases/libraries-19-replayed-claim-widens-a-remove`, and `libraries-21-edit-after-a-repeated-claim-takes-nothing` for the first fix.

## Cost

An item that a session knows only from a repeated claim's list is unseen. A plain `remove` of it takes a second request, one under the caller's id gets `stale_token`, and one with `only_seen` leaves it.
`trellis check` no longer demands that a removal takes what such a list showed, and above a library it cannot tell which claims were repeated.
