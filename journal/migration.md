# Migrating format 3

## The problem

Format 3 stores edits whose meaning depends on 10,500 lines of counting rules, which format 4 replaces. Its folders are also more than
their stores. An acknowledged edit may be only in one node's log. An answered claim may exist only as holds at its witnesses, for up
to 250 ms in a healthy cluster and for good in one that was killed then. No single folder says whether such a claim was decided.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Nodes convert their folders at the start | They would keep the old lattice, the old log records and hold recovery. Replicas with different edits would convert to states that cannot be merged |
| A tool that reads all folders offline | It needs a second copy of log replay, salvage, Raft's commit rule and hold recovery, with none of the simulator's testing |
| Export through the old API | It lists no names, outcomes or writers' numbers |
| A tool that depends on the old commit's crates | Writers' numbers are private to `lattice::bag`, so it would need a patch, and it could not be built without the history |
| The old program takes a backup, and a tool rewrites that | Chosen |

The old `backup` already waits for every logged and held operation, and says whether it is whole. `restore` already founds a cluster
from objects and outcomes alone. So the tool writes no log record, message or checkpoint of either format, and those may go on changing.

## Decisions

- **The old counting code** is `crates/migrate/format3`. It was cut from the old `lattice` by deleting what the compiler found
  unreachable from decoding and viewing, which leaves 7,600 of 12,500 lines. Decoding counts, so nearly all the rules stay. Restating them shorter could change a quantity.
- **The copies cannot reach the real cluster's peers.** They have a secret of their own, and dial through a proxy that knows only the copies.
  Only the old `backup` asks at the HTTP address of a member whose folder was given up.
- **No old dot survives.** Each object gets one dot of one origin. A restored cluster takes no old token or folder, so nothing can name an old dot.
  Keeping the vectors would have carried retirements and shadows into the new lattice.
- **The watermark is the time of the migration**, not the backup's start: a backup also has edits from while it was taken.
  Format 3 keeps a hash of each id and not its time, so an id from a clock that is fast by more than the downtime passes for new.
  That build promised to know an id for only a minute. Carrying each remembered id over as a spent row would close this, and was not built.
- **A second run starts over.** Going on from an earlier run's backup would silently lose whatever the old cluster took in between.
- **The old build may change an answer of a still older one** [when it replays its log](bugs/upgrade-changes-an-outcome.md), as it did in an upgrade. Format 4 replays no older log.

## Checks

| Case | What it migrates |
|---|---|
| `upgrades-01` | Committed folders and backups of three builds, with summed items and forgotten ids. It then has a migrated item summed and collected |
| `upgrades-02` | Six nodes that are killed after 800 ordered operations and about 4,000 edits. The old build on the same folders is the oracle |
| `upgrades-03` | Each kind of incomplete or damaged source |
| `upgrades-04` | A lone node and the demo |

A demo with 40,104 lists in 1,024 shards took 70 s, on three cores of an overloaded machine and with a debug build of the tool:
9 s to copy, 8 s to start the old build, 46 s for its backup, 3 s to convert, and the rest to clean up. Nothing larger was migrated.
