# A replica that restarts behind a cut refuses old ids

Status: fixed from format 5 on, for an edit with a writer.

## Who found it

The simulator, under [a fast clock](../first-seeds-on-the-new-lattice.md#two-things-that-no-store-can-tell-apart).

## How it showed

Such a replica answers `behind` to an unknown id that looks over a minute old. The libraries draw a new id and go on, unless a copy is in doubt or the id is the caller's.

## Cause

In one history the disk is sound, and the edit never counted. In the other the disk is an old one, and the others have counted the edit and collected its row. The replica cannot tell which.

## Fix

Taking the edit is right in both if the others recognise the late copy when it merges. They do so for numbers, and for ids that were first sent with a writer. So a writer's id of up to 30 days ago is now taken.
Such a request may repeat one that had no writer, or one of format 4. The others then [dispute the item](returning-disk-miscounted.md), and count nothing twice.
An id without a writer is promised only for a minute, and would always end in a dispute on an old disk. It is still refused.

Under a new secret and at a new address, a replica refuses all edits until it has met a peer, since its folder may be [another cluster's](foreign-folder-took-edits.md).

## Test

`tests/cases/edits-35`, and `an_unverified_disk_takes_a_writers_old_id_which_counts_once`.

## Cost

Until the heal, an old disk may show an edit that the others have long removed. Its reads say `unverified`.
