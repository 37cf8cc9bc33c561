# Damage costs a block, and nothing while a copy exists

*5 January 2027*

**The problem.** A node that met one bad checksum set its whole store aside and filled again from its peers. A node that
was cut off thereby lost acknowledged edits to lists that were whole. With one bit on each of five disks, the refills
tripped all five. Nothing read cold data, so rot waited for the moment when it was the last copy.

## The choices

The alternatives were reasoned about, not built.

**Parity first.** Peers cannot help a node that is cut off, nor five logs that all lose the same claim. And an index
stands for far more rows than its own bytes. So each write to the store has one page of parity for every 32, and each frame of
the log a sixteenth. A write to the store now takes at least 8 KiB. The catalog is rebuilt from the files' own trailers.

**A hole is part of the store.** Beyond parity, a lost block becomes a range of keys and their fingerprints. It lies among
the runs and hides what is older, so merges and restarts keep it with no second record that could disagree. A read there
gives an error. Dropping only the shard would have been simpler, but still loses a cut-off node's edits.

**An object in a hole is provisional.** Refusing its edits would break "any replica takes edits". Taking them under the
old origin would hide the loss, since a later dot passes for covering the lost ones. So the replica draws a new origin,
and the object merges as any other. Only showing it and ordering on it wait for the peers.

**Outcomes are repaired by position.** They are the same everywhere, so any peer may supply any one, and no replica
needs a whole history. Until then a lookup in the hole has no answer, and the operation does not run again.

**Holes are not passed on.** A damaged replica lets peers copy from it, but tells them to conclude nothing. Handing the
hole on with the copy would let them finish, at the price of a second kind of hole. What that gives up: a replica that is behind, and
reaches only damaged ones, waits for their repair, and a bare majority waits with it.

**A store older than its log** is found by a chain: each checkpoint's log record names the one before. If the log has
nothing after that store, it is an old disk like any other.

**Comparing proves little, so it only asks.** Stores are written at different moments, so summaries that differ are
common. The peer answers with how far that object has come. A difference is counted only if the object lacks what the
replica's own progress claims for every object. So the simulator can fail on any count.

## What it costs

The peak's mix at a scale of 0.005 on five shards, so that each has the peak's 39,000 lists or so; five nodes on a machine
with a load average near 85, for 100 s. Scrubbing at 4 MiB/s and comparing 8,192 lists after each shard took 0.5% of a core on each
node (0.2 to 0.9% over ten seconds), on the thread that scans. The pace is by bytes, so that should not grow with the number of
shards. A node at the full peak uses about one core. The figure leaves out the workers' part and a full hour of outcomes, so the rate was halved.

## Wrong guesses

The simulator found each of these in the first version.

- *An object that shows nothing can do no harm.* It took a turn that Raft repeated, from its older state: a second winner in waiting.
- *Merging an older row is always safe.* After a retirement it brought back a removed edit.
- *Every peer answers in the end.* A repair waited for a silent one, though another had the rows.
- *A replica should be filled before it is repaired.* Two that had both lost their base waited for each other.
- *What is left of a hole is its meet with the peer's.* Holes overlap, so two damaged replicas multiplied each other's until a
  sweep held 75 GB. No part is now kept that lies within another.
- *A row that has been written again is safe.* It was written as a patch, on a run that only the cache could still find. The
  hole was then closed over an older row. A flawed file now takes no patches.

- *A file that shows no flaw can take patches.* Rot that nobody had noticed took an edit that came after it. The way to a
  row's older version is now read from the file for each write. Only rows of 16 KiB or more pay for that.
- *A lost edit needs no record.* The shard's `have` still counts it, so it passed for retired. The replica that ends a repair without it now
  lists it by object, and tells its peers. A list by shard would be smaller, but its origins could then never be retired.

## A list that only one node had

Peers name what a hole hid, and the store keeps a hash of each name. A list that had not spread, and whose hash was lost too, read as empty.

| Design | Cost |
|---|---|
| Take every untouched name within such a hole for lost, if any edit had not spread | Each cut-off node with a hole needs an operator, and new lists answer `behind` in all regions, mostly with nothing lost |
| Keep the names in the shard's base | It is in the same file, and at its end, where the newest rows are |
| **Keep them in the log until a peer has the first edit** (`repair/unspread.rs`) | A comparison for each edit, and one record after each checkpoint while there are any |

## The pace of a repair

Lost outcomes were asked for once in each tick, a page of fixed size at a time: 30 outcomes a second in seed 108793 of `e43089d`, over links of 5 ms.
The next page is now asked for as soon as the last is stored, and pages double while they come promptly. An answer used to be dropped if another
peer had been asked meanwhile, which on a narrow link could be every answer. It now counts.

A sweep of that found an older fault. A repair skipped the rows that it could still read, but the store's cache can lead to a row that the disk no
longer leads to. The hole was then closed without them. Every supplied row is now written.

Seed 76208 of `c7dca65` showed its sibling. A list's row and its outcome were both lost. The scan for missing outcomes did not see the row, so it asked for
none. A read then found the row through a cached directory, so the list passed for sound and was not fetched either. A scan that finds a directory
lost now drops it from the cache.

## Still open

The log, and edits that build on lost ones, have [since been dealt with](holes-in-logs.md).

## Room for a merge

A merge writes a second copy of its shard, and could fill a disk that was 80% full. It now borrows its room as it goes, and
gives up well before the end. The log does not count borrowed room as used. A shard too large to copy is not merged, and an alert says so.
