# Leads

Suspicions that no test shows yet. None is a known bug yet: each comes from reading, unless it says that it was seen. Try the first of each list first.
The first four lists are from before [the present lattice and claims](README.md#designs-that-are-gone), so those about holds, hidden decreases and send times no longer apply.

## Ordered operations and losses

- With four stores rotted and one whole but behind, a backup exited with 1 after 64 s, rather than with 3. That was seen twice.
- Random repeated losses with every store rotted often never end, on `c538134` and since. That fits [a known issue](bugs/second-loss-of-a-list.md), but was not traced.
- A restored founder that restarts between the survey and its entry may lose its mark, and its shards then wait for `accept-loss`.
- In an accepted loss, a replica that gathers the logs after a new leader has begun them again takes none of their old entries. [One seed](bugs/two-replicas-began-one-lineage.md) showed a replica doing so.
- A decided offer that only a lagging replica still holds is refuted by the witnesses that have released it, and so is given up in an accepted loss.
- If two replicas ever begin one lineage, [the repair's empty edit](bugs/edit-on-an-unstored-lineage.md) no longer makes the one at the lower turn fetch the other's copy. Three tries did not get two to begin.
- After an accepted loss, a repeated claim can answer `lost` though that shopper's claim survived.
- Each repeated request for a log in an accepted loss encodes the whole log again. That was not tried with many shards, large logs or thin links.

## Edits

- A collection keeps adds for standing decreases that are not settled, but not for [hidden ones](bugs/hidden-decrease-outlived-its-add.md).
- A fresh token from an edit at an empty disk could get `token_too_old` elsewhere. [The audit has since seen that](audits.md#the-runs-on-4531b48) with an old disk.

## Clients

- A session that is opened with another's token takes it for the stored one, though that session may have seen more since it replayed a call.
- Over HTTP, an `unknown` names no id if a step's long answer doubles as JSON and its household has no room left (`to_json` in `node/src/http/lists.rs`). That matters only to a caller who left the id to the node, which no library does.
- **Seen:** with 1,000 lists in Python's or TypeScript's `client.watch` on busy cores, a session that edits five times a second was shown nothing for 5 to 20 s. That was before [a like fault](bugs/busy-sessions-starved-a-watch-of-many.md) was fixed.
- Without `--json`, `trellis lists` prints a line break and a backslash with an `n` alike.
- After a session has settled another's edit, many concurrent reads could make a repeat's token too long for a request.

## Disks and operating

- [The report of a lost slot](bugs/last-write-damaged.md) is off at the first start on an older build's folder, and after an upgrade on a full disk.
- No test of the log would notice if a start failed to take back `has_whole_tail`, or set it on a full disk. Each was broken on purpose, and the real code was right in 50,000 cases for the first.
- A change of members that finds a majority only at its second look was checked against the older map.
- **Seen once:** with lost lists that nobody had accepted, replacing every node did not end in 100 s.
- **Seen once:** three regions took no claims, even after `vouch`, after overlapping changes of address and an emptied disk.
- By reading, `node add` and `node remove` could act on another cluster whose node has a member's address, and `accept-loss` could take its list of destroyed disks from there.
- **Seen once each:** after an upgrade, `status` called a sound disk copied or old. With a restored folder's shard file and catalog deleted, `/readyz/ordered` said 200 while claims got `no_majority`.
- In 23 of 63 states with rot in both a log and a store, mostly aimed at the log's end, a backup passed for whole over a true loss. That looks like [a known issue](bugs/loss-without-a-trace.md), but was not traced.
- On ZFS or compressed btrfs, one rotten bit fails a whole record of 128 KiB, which would stop the node.
- A page that is still in memory can pass for a sound neighbour of one that cannot be read.
- `accepted.state` has no copy.
- A new node that starts on a full disk may not save its first small files again once there is room.
- A token from two restores back gets `invalid` rather than `session_lost`, if the secret has changed too.
- Not tried at all: an interrupted `init`, expired certificates, a slow start under TLS, and removing a node that has a gap in its log.

## Traced, and outside the guarantees

- A second winner in a restore: east was killed in its first second, west was emptied, and central started on a snapshot from before its first start.
  That happened in 10 of 47 runs, exactly when east's log had no trace of central's later run. It is a majority of harmed disks with no sign left. With both disks emptied, all 14 runs refused.

## From 7,100 fresh seeds

- **A replaced add showed again** (seed 7006427). That was [a resend's token](order-of-edits.md#the-token-after-a-resend).
- **A claim of 2 s expired after 0.3 s** when all monotonic clocks leapt five hours, with every wall clock right (seed 7020723 `--with clock-leaps`).
  It showed while the simulator excused only wrong wall clocks. That narrowing was taken back, since such a leap is a wrong clock at every node.

## Checks that are weaker than they look

From a review of the changes up to `1e422c1`.

- The lattice's `promises.rs` is silent beyond 300 states or 64 edits, and nothing demands that it ever ran.
- No test names the refusal for a full link. No audit profile caps a link, or watches many lists.
- By reading, a Raft index might go back after `accept-loss`, and the feed could then skip receipts.

## From the first fixes of format 5

- A config that is cut off before `[[members]]` founds a lone cluster. A backup just after `node remove` can exit with 3.
- Importing a parent's and then a sibling cluster's folders miscounted two counters, once.
- One run refused 190 plain edits of a hot item as `list_work`. Four more did not.
- Seed 789 failed once while format 5 was being built, with two edits under one number, and seed 3210 `--with odd-requests` with a refill that never ended. Later changes shifted both.

## From the second search of format 5

Models that tested the real system or fixed it left these. None has a test.

- An unread put still takes memory for each run of its session's edits that the replica lacks.
- A `brief` repeat that a lookup answers gives its session no sight of the list.
- 500 idle outboxes on SQLite take 0.68 of a core, where they took 0.13.
- 48 households that sent long edits together took a node of 256 MiB to 462, where `0a842926` took 875.
- `operators-17` failed one run of eight on slow disks.

## A move in a chain

In a story `with two nodes a region`, the regions were cut into the chain north, central, west, south, east. After `move west`, one of 40 claims at west got `unknown`. It was not traced, nor run without the move.
The story was meant to show [the audit's `no_majority`](audits.md), and did not.

## A hole that stayed open

**Seen:** in seed 325 `--with old-disks` on `1948302f`, the only failure of 400, one replica still had a hole in its store 17 s after two nodes were vouched for. Four nodes had crashed at once, and several disks were harmed.
Every shard ordered, and reported lost edits that nobody accepted. It was not traced. Its trace is the same without [the fix for gaps](bugs/one-peers-word-filled-a-gap.md) and [that for outrun answers](bugs/answer-was-outrun-by-its-own-life.md).

## A probe whose id stayed expired

**Seen:** in seed 75 `--with holes,total-loss,rot,early-acceptance` on `c06be69c`, the only failure of 1,000, the claim that probes for order after an accepted loss got `id_expired` until its time ran out.
Its last attempts all had one id. That was [a leap of a monotonic clock](bugs/monotonic-leap-barred-new-ids.md). Its trace is the same without [spare rows](spare-rows.md).

## A counter's position with no outcome

**Seen:** in seed 410012356 on `5b1e9b8f`, a counter ended at position 13, and its clients knew outcomes for only 12. All three logs had holes, and a loss had been accepted.
The thirteenth operation had been applied somewhere, but its client got `unknown`. After the loss its position stayed taken, under nobody's id, and its own id got `id_expired`.
That is [as designed](receipts-after-a-loss.md), and the simulator's books of a counter do not allow for it. They stop before they compare the counter's value, so that was not checked. Nor was it traced why no log could give the operation back.
