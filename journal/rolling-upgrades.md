# Rolling upgrades

## The problem

The move from format 3 stopped all five regions, and could not be taken back. Nodes compared one version byte for equality, and folders and backups did the same.
Any later change to a message would have cost another such outage.

## The design

One number covers frames, log, store, backups and tokens. The cluster's map has it, and every folder already keeps the map, atomically.
A build reads all its formats and writes the map's. [Upgrading](../docs/upgrading.md) has the rest. The losing options were weighed, and not built.

| Question | Chosen | Instead of |
|---|---|---|
| Who picks a frame's format | The map. The handshake only checks that two ranges overlap | Each connection. Frames are relayed unopened, and one encoded change goes to four peers |
| How members' builds are known | All must answer while the command runs | A record in the map. It is wrong for a node that was rolled back behind a cut, and costs a new map for each restart. The price is that a dead member must be started or removed first |
| Changes of the map | Two: require, then write | One. A node that had yet to hear of it could store a peer's new bytes in a folder that still let an old build in |
| Where a folder says its format | In its saved map | In `identity`. That file's inode time tells a folder from its copy, so after finalising every disk would have looked copied |
| A backup that finalising overtakes | Fails, and says so | Keeping the old number on new bytes |

`crates/map/tests/map/upgrade.rs` searches every order of upgrades, rollbacks, stale answers, changes and gossip among three nodes, on the real rules.
One race remains: a node that is rolled back in the seconds after it has answered. It stops when it hears of the map, and nothing new is written until it is upgraded or removed.

## The proof

A format behind a switch would be dead code in the product. So `tests/upgrade/next-format.patch` is applied to a copy. It changes how version vectors are encoded,
and those are in nearly every message, record, row and backup item. As a control, the patched build is first made to write too early, and the old one must find its frames malformed.
The second build takes about five minutes on four cores, so CI only checks that the patch applies.

The first run failed, for two reasons:

- **A restarted node did not rejoin in 1,003 of 1,024 shards after finalising.** A baseline's id was a hash of its encoding, so nodes that had learnt it before and after disagreed.
  It is now a hash of the dots, with the same value in format 4.
- **Six edits failed in 17 graceful stops,** whatever the builds. A stopping node refused calls until it exited, which left 27 to 254 calls on their way in doubt at each stop, 1,814 in all.
  A `set` or `remove` without a token that is in doubt may not take a fresh one, so it failed at the next node. The node now ends each pipeline with a refusal after its last answer, and the Rust client applies that to the rest.

Three runs followed those fixes. Each had five nodes without TLS, 0.002 of the peak for 240 s, 20 restarts and about 1.5 million attempts, on four cores that compilers also used.

| Run | Failed requests | Attempts left in doubt | Violations | Claim p99 |
|---|---|---|---|---|
| 1 | 0 | 92 | 0 | 623 ms |
| 2 | 0 | 98 | 0 | 365 ms |
| 3 | **11**, all `unknown` | 100 | 0 | 375 ms |

So the third run failed. Its 11 came at the first stop, two seconds into the load, when every node still ran the old build. All of the first run's doubts came at that stop too, and none at its other 19.
[The cause](bugs/graceful-stop-left-doubts.md) was in the Rust client.

## Fixtures

Recorded traffic would lack the rare messages of repair. So samples come from decoding a million random byte strings, and keeping each that shows two neighbouring words not seen before in its `Debug` text.
That reaches every kind of message and record with no list to keep up. Such samples have no real lists inside, so three real folders and a backup are kept too.

## With a real format 5

The made-up format and its patch are gone, since `0a842926` is now a real previous build. `tests/upgrade/prove` with `KILLS=1` and `SCALE=0.001` passed once on an early `quick` build of format 5, on a busy machine:
821,000 attempts, 20 kills, no violation, and all replicas alike. Five calls failed. Without kills, and at its default scale, it passed once on a `quick` build of `cdaf154c`, with no failed call. The simulator's `--with upgrade` runs one build in both formats, so it cannot show what only the old build does.
