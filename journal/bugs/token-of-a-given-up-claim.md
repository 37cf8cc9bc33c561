# A session whose claim was given up got `behind` for good

Status: fixed

## How it showed

A test of the operator's tools found it. East was cut off while Ann won some items. West and central lost their disks, and the loss was accepted.
On the healthy cluster every read with Ann's token then got `behind`, and every claim `session_unreachable`. The libraries drop a token only on `session_lost`.

## Cause

With most disks empty no list is known to be damaged, so [turns are used again](../accepting-a-loss.md#when-what-was-given-up-turns-up), and her token stayed ahead of the list.
A replica called a session lost only for a missing edit, never for a missing turn.

## Fix

If all peers are in reach, none has supplied the turn, and nothing at this replica explains that, the request becomes a barrier: an operation without a step.
Every turn that was ever answered comes before it, unless it was given up. So if the barrier takes an earlier turn than the token names, the answer is `session_lost`.
Otherwise the request is refused as before. If only one turn was lost, the barrier has just used it, and the token works at the next try.

The peers' answers alone would not do. A turn whose coordinator has restarted may be in no object yet, only among the holds of other replicas.

## Test

`tests/cases/operators-18-token-of-a-given-up-claim`. With `CONTROL=1` nothing is given up, and no token may be called lost.
The simulator fails any run in which a session is called lost while a replica has its edits.

## Cost

A request with such a token takes one entry and one more round trip. No format changes.
