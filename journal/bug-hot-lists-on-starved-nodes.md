# Hot lists made other lists' claims time out

Status: open. It was seen only on machines with far more work than cores, so it has no test.

## How it showed

Ten hot lists took 1,600 claims a second between them, on 15 nodes of one worker each. For about 40 s after one of their leaders came back from 45 s of
isolation, over 1% of the claims on ordinary lists timed out.

## Cause

Not found. The return of the leader does not seem to be it:

- With that load, that cut and 100 ordinary claims a second, no claim timed out in the 50 s after the heal, in one run on `57ba3db` and one on a later build.
- With ten generators of `trellis bench` sharing two or three cores with the nodes, most ordinary claims failed, and before any fault. Four such lists on five
  nodes did the same to `57ba3db` and to the later build, side by side. The benchmark's checks found no wrong answer, and the replicas were alike afterwards.

A worker sheds by how long requests wait to be taken in. Most of a claim's work comes later and at other nodes, so that may be too weak a sign.

## Fix

None.

## Test

None that does not depend on the machine's load.

## Cost

None.
