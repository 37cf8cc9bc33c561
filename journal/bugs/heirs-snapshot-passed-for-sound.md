# An heir's snapshot passed for sound beside a hole

Status: fixed.

## How it showed

In a story, a seat's new tenant helps to commit a claim. All three disks with the claim then lose it: one to a hole in its log, one to an old copy
that shows no sign, and the heir's to a snapshot from before it rejoined. The shard ordered again with no operator, and a rival won the same item.
Before `3749d4f` it stopped.

## Cause

An entry that only a hole still tells of stops the shard if two disks are known to be harmed. `3749d4f` no longer counted an heir with a whole inherited log as harmed,
so that one hole would not stop a shard in mid-move. The heir on the snapshot inherited that log again, and so the hole seemed to be the only harm.

## Fix

An heir is outrun if a peer knows that it has counted since its disk's time, and notes that on its disk until its bar is met (`life/rejoin.rs`). So does a founder.

At first it counted as harmed whenever its log was short of its bar. That let [one hole stop a shard](one-hole-and-a-newcomer.md) again.

## Test

`a_shard_stops_if_a_hole_an_heirs_snapshot_and_an_old_disk_take_an_entry_together`, in `crates/sim/tests/bugs/moving.rs`.
In `crates/model`, the mistakes `OverlookOutrunNewcomers` and `ForgetThatANewcomerIsOutrun`.

## Cost

Such an heir, beside a hole over an entry that was never committed, [waits for an operator](two-harmed-disks-stop-a-shard.md) as any two harmed disks do.
