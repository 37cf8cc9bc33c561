# A replica that restarts behind a cut refuses old ids

Status: open.

## Who found it

The simulator, under [a fast clock](first-seeds-on-the-new-lattice.md#two-things-that-no-store-can-tell-apart).

## How it showed

Such a replica answers `behind` to an unknown id that looks over a minute old. The libraries draw a new id and go on, unless a copy is in doubt or the id is the caller's.

## Cause

In one history the disk is sound, and the edit never counted. In the other the disk is an old one, and the others have counted the edit and collected its row. The replica cannot tell which.

## Fix

None. Taking the edit is right in both only if the others recognise the late copy when it merges. They do so for numbers, which are taken, and for ids that were first sent with a writer.
But a request with a writer may repeat one that had none, or one of format 4. The first leaves 16 bits, by which a merge could drop another edit, and the second only a watermark.
So taking writers' ids would trade this refusal for a wrong count. It needs every id kept whole, and a record of when the cluster left format 4.

Under a new secret a replica refuses all edits until it has met a peer, since its folder may be [another cluster's](bug-foreign-folder-took-edits.md).

## Test

`tests/cases/edits-35` is expected to fail.

## Cost

Availability, as above.
