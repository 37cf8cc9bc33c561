# One household's long claims took every node far past its budget

Found by a model testing the node's guards.

**How it showed.** 3,000 `keep`s a second of 100 names of 256 bytes, on a gateway's connection, took three nodes of 256 MiB to between 384 and 961 MiB.

**Cause.** An ordered operation cost 80 units whatever its size, and a brief, pipelined one held no memory in any account.

**Fix.** Its bytes are priced as an edit's are. From 1 KiB they count among what waits for other regions, and a long one needs headroom.

**Test.** `ingress-03`, and the floods of every kind of call in `attacks/floods.rs`.

**Cost.** A household's allowance has room for about 450 such calls a second, and no longer 5,000.
