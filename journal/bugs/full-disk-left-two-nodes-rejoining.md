# A full disk left two other nodes rejoining

Found by CI, in one run of `disks-16`. All five nodes had restarted, and one disk then filled. Four minutes later two other nodes were still rejoining, and the shard took no claims.
[That was taken for the stated wait for `vouch`](../flaky-tests.md#a-disk-that-filled-too-soon), and 234 more runs did not show it.

**Reproduced** by giving the links unequal delays, of up to 300 ms, and filling the disk as soon as any node had rejoined. Two of 15 such runs then ended in the same state, with all five connected.
It ended within 4 s of making room. With the fix none of 12 did, which is too few to prove anything: the story does that.

**Cause.** After a restart of all, a node needs the answers of all four others, or of three that have rejoined. Two had had the full node's answer, and two had not.
A node that cannot write dropped every `Rejoin`, since it must store the asker's new life before it answers. But here it had stored all five lives already.
It must have: an answer from a node that has yet to rejoin counts only if it names the same lives as the asker knows.

**Fix.** A full node answers a `Rejoin` that names exactly the lives which it has. That writes nothing, and the answer still waits for the log's earlier writes.
No message or format changes, and it costs nothing.

**Still a wait.** A disk that is full before it has stored the others' new lives answers nobody, and then none rejoins until there is room, or [a `vouch`](../../docs/recovery.md#when-a-restarted-node-cannot-rejoin).
So `disks-16` still waits for the nodes to rejoin before it fills the disk.

**Tests.** The stories `a_full_disk_answers_lives_that_it_has_stored`, which fails without the fix, and `a_full_disk_answers_no_life_that_it_has_yet_to_store`.
