# One household's longest batches got a neighbour's edit refused

**Open, and no fix was tried.** Found by `the_longest_calls_of_every_kind_harm_nobody_while_a_peer_is_paused`, once, in a run of CI on a busy machine with debug builds. It passed alone.

**How it showed.** During the flood of batches of 400 KB, the neighbour waited 2.9 s, and one of its edits got "this node's disk is not keeping up with writes". The node had 196 MiB of its 256.

**Cause,** not traced. The log's queue is shared by all households, and the household's allowance goes by fixed prices and not by how fast the disk is.

**The test is unchanged, but has moved.** The floods ran beside all other end-to-end tests, and now have a phase of their own. That makes this failure less likely in CI, and does not mend it.
