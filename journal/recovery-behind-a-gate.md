# Recovery behind one gate

## The problem

Every read, edit and claim had to know about damaged disks. `replication/` and `claims/` used some fifty names of `recovery/`, and reached
into six of its fields. A read passed seven checks in `try_view`, and the short path restated them by hand, in another folder.
Short paths for edits and claims would each have needed such a list, with nothing to tell when one was out of date.

An earlier plan was to convert each part when it next changed. That had no owner and no end, and the main types grew from 694 methods to 935.

## The proof came first

A seed's digest covered frames and log batches, but only the kind of each answer, and no write to the store. A move that changed
a token or a stored row would have kept it. It now takes each whole answer, and a running hash of all that is written to the store's disk.

The moves kept the digests of seeds 0 to 199, and of 1000 to 1099 with `--with holes,log-holes,total-loss,old-disks`.
That is evidence only for the branches that those seeds reach.

## The choice

The usual path states a `Need`, and gets a `Passage`. It tells recovery of four kinds of `Event`.

| | Before | After |
|---|---|---|
| Names of `recovery/` in `replication/` and `claims/` | about 52 | 10 |
| Its fields there | 6 | 0 |
| Lines of `replication/read.rs` | 214 | 108 |
| Lines of `replication/progress.rs` | 321 | 168 |
| Lines of `claims/takeover.rs` | 246 | 78 |

The count flatters. `Need` is one name with fourteen variants, and most of those for claims stand for one old method each.
About fifteen names went with the rounds of progress to `shard/rounds.rs` and `recovery/gate/peers.rs`, since nearly every folder has a part in those.

What the gate adds is one rule that can be asserted. While `is_clear()` holds, a need that passes `passes_when_clear` gets `Go`, and an edit has no
blind spots. Debug builds check that at every question, and check the shard's cached flag at every tick and every use.
`call-a-damaged-shard-clear` is the planted mistake for it. Seed 195 is the first of 400 to catch it, and so do 4 of 60 `--with holes`.

## What was weighed, and wrong guesses

- **Five needs** (read, edit, merge, order, serve) were the plan. A pure move cannot get there. An edit asks before it queues, while it waits, and after the
  checks for room, and a claim asks between its own refusals. To merge those questions would change which refusal wins.
- **"Clear means `Go` for every need"** is false. A clear shard may have an epoch and barred ids from an accepted loss, and after any restart it may lack
  its seat's earlier edits. So a token's epoch is checked on the short path too, and `Witness`, `Id`, `NewId` and `GiveUp` are always asked.
- **Letting recovery prepare the edit** would have hidden the usual path inside it. The edit instead takes a value, `BlindSpots`, whose default is a sound disk's.
- **Asserting the flag in `Shard::stir`** failed 34 of 200 seeds. The host stirs a shard after the input's work, so the flag is rightly stale there.

## Not done

Recovery's state is still a handful of public fields of `Replica`, and a few in `Checkpoints` and `Sources`. `catch_up/`, `gc/`, `raft/`, `membership/` and the shard's
status still reach into it, and so do `can_show`, `covers_session`, `shorten` and `has_majority`, which the usual path calls.
A checkpoint takes one value from recovery, but that is a `State` with the other fields blank, since the stored order interleaves them.

Seed 5149 with the four features above does not settle: one replica keeps catching up. It did so before the moves too, and has not been traced.
