# Small frames ended a gRPC client's connection

A generated gRPC client sends each message of a pipeline in a frame of its own. If the node stalled for a second, or the client took no answers, the node closed the whole connection, with every call on it.

## Cause

The `h2` library charges each waiting frame what it lacks of 256 bytes, against half of the connection's window. That is 2 MiB here, or about 8,700 reads, where the stream's window allows 100,000. `hyper` has no setting for it.

## Options

| Option | Why not |
|---|---|
| A connection's window of 64 MiB | It is what bounds the memory of bodies that nobody reads |
| A stream's window of 170 KB | It slows every client that is far away, and smaller messages would still pass the limit |
| Join frames below the library | Frames that come one at a time cannot be joined |
| Stop reading the socket | The client's window updates come through it too, so a pipeline that waits for one would wait for ever |
| **Read small frames ahead, into memory that the household pays for** | Chosen. A gateway's pipelines did so already |

After a stall the library read the whole socket before the pipeline had a turn. So a connection now yields after each 32 KiB.

## Test

`field-18`, and with `STALL=1` for a node that is paused.

## What is left

Reading ahead opens the window, so a client of small frames is not slowed down by it. At 16 MiB, or some 800,000 reads, its pipeline ends with `overloaded`, and its connection stays.
