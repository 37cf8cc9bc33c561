# Edits that took milliseconds were priced at 80 µs

## How it showed

A household sent 100 changes a second to one item, with their numbers out of order. That is a fiftieth of its allowance,
and it took all the time of one worker in every region. `/readyz` answered 200 throughout.

## Cause

Admission charges a fixed price for an edit. But an edit that arrives after others that knew it makes its item count those
again, and a repeat or a removal makes it count all. [That is now near linear](one-item-freezes-nodes.md), which is
still milliseconds for an item with thousands of edits. Every replica pays it, and a replica cannot refuse a peer's edit.

## Fix

A replica times each edit of a list that has over 4 KiB or a tall item, by its thread's processor time
(`replica/src/host/time_share.rs`). What an edit takes beyond 400 µs is a debt of the worker, and a quarter of the passing time
pays it off. While the debt is over a quarter of a second, lists whose own recent edits were dear take no single edits:

- a client's edit gets `overloaded`, with the reason `list_time`, if the worker's own clients ran up that much of the debt.
  One slow edit in 30 s, of up to two seconds, is left out of that;
- a peer's edit waits, as if something before it were missing. The list is then fetched, which merges all of them in one count,
  on another thread.

The debt is the worker's, so that a household gains nothing by spreading its edits over many lists. A list whose edits are
cheap is never held back. Only the processor's time makes a list dear, since the wall clock would blame it for a busy machine. The debt
is in the time that passed, since in processor time alone neighbours failed on a machine with five threads for each core.

`/readyz` and gRPC's health now fail while any worker has been at one turn for over three seconds.

## Test

The unit tests in `time_share.rs`, `spread/edit.rs` and `node/src/worker/inbox.rs`. The simulator's story
`a_list_whose_edits_are_too_dear_to_merge_one_by_one_is_fetched`. On real processes, `tests/cases/run edits-15`.

## Cost

Four readings of the thread's clock for an edit of a large list, and two at each other replica. It was not measured. A dear
list's edits can be refused, and reach other replicas a few round trips later. Collections are not charged, nor are fetches
of lists that are not dear, so that a heal refuses no edit.
