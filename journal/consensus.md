# Consensus: the `raft` crate, without ticks and without membership changes

## The library

We need 1,024 groups on a node, most of them idle at any moment, and a core that a simulator can run.
`raft` (from TiKV) does no I/O and has no threads. `openraft` runs a task and timers for each group, which rules it out
for both reasons. Writing our own would have been the third protocol to get right in one store.

## No ticks

Raft's timers would cost every idle group a heartbeat to four peers. We never call `tick`. The mesh watches each pair of
nodes once, and `order/election.rs` acts on what it says: stand when the leader's node is down or ailing, prod only a
follower that lags. With `check_quorum` off, the library would grant a pre-vote against a sound leader, so we filter
those ourselves. A leader without a majority keeps its title and can do nothing with it.

In a bare majority only the best log can win. A flapping node outside it granted pre-votes to worse logs, whose terms kept
resetting the best one's wait: ten terms in 13 s had no leader. So from the second such term, a replica whose log is better
than the candidate's stands next, whatever its rank. Standing at the pre-vote already would split the votes with that candidate.

Commits are not broadcast unless someone waits for one. A claim decided in one round trip is known everywhere already,
so its commit rides on the next append.

## Writes are "durable" at once

The library has an asynchronous interface for persistence. We do not use it. Everything that a host sends waits for the
log anyway (`host/outbox.rs`), so Raft may believe that a write is done when it is queued. The cost is that a leader
sends an entry only after its own sync, about a millisecond, against round trips of 60 and more.

## No membership changes

The plan was learners and joint consensus. But the store must already survive a node that comes back with an empty disk,
and a shard has exactly one replica in each region for good. So Raft's voters are the *seats*, and a move is a restart on
another machine: copy first, take the seat, rejoin through three peers, and the old tenant's messages no longer count.

That removed configuration entries, the fast path's rule about them, and the question of which peers an old disk should
ask. It costs two things. For a few round trips during a move the shard has four voters. And the number of regions is
fixed when the cluster is founded.
