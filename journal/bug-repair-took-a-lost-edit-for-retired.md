# A repair never ended, since it took an edit that it lacked for retired

Status: open. No fix has been tried.

## How it showed

The simulator found it, with seed 12676 `--with log-holes` on `e451f3f`. Rot hit all five stores of a shard, and the loss was accepted four times.
Four replicas were whole again. The fifth still had two lists under repair a minute later, and fetched them over and over.

## Cause

With a list that has retired origins, a peer sends its shard's `have` to stand for the retired edits. After an accepted loss, that also counts edits which the peer's copy has lost.
The asker remembers them all (`Slot::remember` in `object/retired.rs`).

A third replica still had such an edit, of an origin that the list names. The asker's merge skipped it as retired (`Visit::retired`).
But `Visit::has` goes by the list alone for an origin that it names, and said that the edit was missing. So the repair never covered its peers' copies.

A list under repair refuses reads and claims at that replica, and the other replicas serve it.

## What a fix might be

`Visit::retired` could leave out the origins that the list names, as `Visit::has` does. Every merge goes by it, and a wrong answer there brings back removed items. That has not been shown to be safe.

## Test

`known_issue_an_object_under_repair_takes_an_edit_that_its_source_had_lost` in `object/retired.rs` shows the two rules at odds. No story shows it on a cluster, and the seed draws another run since `e58ce6f`.

## Cost

Nothing was changed, so none.
