# Small HTTP/2 frames pinned read buffers

## How it showed

Two pipelines left their answers unread, and went on sending frames of 128 bytes between frames of an unknown type. The node outgrew its budget, and counted almost none of it.

## Cause

A stopped pipeline was charged for HTTP/2's window. But each frame that waits keeps the whole buffer that it was read into.

## Fix

While a pipeline waits, for its reader or for its household's pace, all that its connection brings counts as kept. What exceeds the window is
charged, and the pipeline is ended if its household has no room for that, or at 16 MiB (`node/src/grpc/pileup.rs`).

## Test

`tests/cases/security-05-small-frames-pin-buffers`.

## Cost

A pipeline whose answers are not read is now also ended once other calls have sent 18 MiB on its connection meanwhile. Those calls go on.
