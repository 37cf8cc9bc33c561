# Claims waited for a snapshot from a peer that lost its frames

The simulator found it: seed 140004104 on `7b1b53bb`.

**How it showed.** Of three regions, one lost 70% of its frames while its heartbeats passed. The other two had a sound link, and answered `unknown` for over ten seconds.

**Cause.** The follower needed a snapshot, and asked the lossy peer for it. That peer looked well and had the snapshot, so the follower thought that the shard could commit without its own vote, and was patient.

**Fix.** A replica whose snapshot has stalled probes the order lane to its source. A peer whose lane is [blocked](leader-that-loses-most-frames-stays.md) counts neither as a voter that could stand in, nor as a good source (`spread/catch_up.rs`).

Leaving every stalled source of a snapshot after two seconds would have been simpler. It was not built, since a refill of three regions would then give up scans that only queue.

**Test.** `a_snapshot_is_not_awaited_from_a_peer_that_loses_its_frames`. It was not tried on real links.

**Cost.** Ten probes a second to the source, while a snapshot brings nothing.
