# A repair never ended, since it took an edit that it lacked for retired

Status: fixed.

## How it showed

The simulator found it, with seed 12676 `--with log-holes` on `e451f3f`. Rot hit all five stores of a shard, and the loss was accepted four times.
Four replicas were whole again. The fifth still had two lists under repair a minute later, and fetched them over and over.

## Cause

With a list that has retired origins, a peer sends its shard's `have` to stand for the retired edits. After an accepted loss, that also counts edits which the peer's copy has lost.
The asker remembers them all (`Slot::remember` in `object/retired.rs`).

A third replica still had such an edit, of an origin that the list names. The asker's merge skipped it as retired (`Visit::retired`).
But `Visit::has` goes by the list alone for an origin that it names, and said that the edit was missing. So the repair never covered its peers' copies.

A list under repair refuses reads and claims at that replica, and the other replicas serve it.

## Fix

`Visit::retired` goes by the list alone for the origins that it names, as `Visit::has` does. Every merge uses it, and a wrong answer brings back removed items, so it does that only under repair.

## Test

`an_object_under_repair_takes_an_edit_that_its_source_had_lost` in `object/retired.rs` holds the two rules together. No story shows it on a cluster, and the seed draws another run since `e58ce6f`.

## Cost

None outside a repair.
