# A held claim that was in a hole on every disk got a second winner

Status: open in part. One old disk beside the holes is noticed. Two are only if a follower's hole names the entry.

## How it showed

A claim was decided in one round trip, and all nodes crashed before Raft had recorded it. Its hold was then in a hole in
every log. The shard went on without a word, and gave the item to another shopper.

## Cause

Four times a second a replica notes how far its Raft log has come, so that a start can tell what an earlier hole has taken.
That note said nothing of holds, and the Raft logs were whole.

## Fix

The note now also names the offers that are held. A start that finds a name without its hold, or an entry for it, tells its
peers when it rejoins. If every witness of an offer has lost it, or cannot tell, the shard waits for an operator. One whole
hold is enough to go on without one.

Raft entries behind a hole no longer stand in for that note, since they do not tell what was held.

**An old disk among the witnesses** said that it had never had the offer, and was believed. Raft's entries had the same gap: two logs
named an entry that they had lost, the third was an old one, and the shard went on. Both now go by one rule, `may_be_lost` in `life/doubt.rs`:
what no disk has any more may have been decided if the disks that are known to be harmed, and one more that has only restarted, make up its quorum.
At least two must be known, so that one fault never stops a shard. A disk that is known to be old now counts as harmed for both.
An heir that has inherited a whole log does not, or one hole would stop a shard in mid-move (`one_hole_stops_no_shard_…` in `crates/sim/tests/bugs/moving.rs`).

For that, a restarted replica that hears of a lost hold tells of all the offers that it still has. And an heir gets no credit for a log that has lost a hold, whose name it would not know.

**A follower's hole shows a second harmed disk.** A leader sends no entry before it is on its disk. So if a replica voted for another seat in the term of
an entry that it has lost, and no log has that entry, the leader's disk has lost it too (`is_from_another_leader`). The shard then stops beside two old disks as well.
A follower that cast no vote in that term shows nothing. A leader whose record of the commit is whole stops the shard by that.

**What cannot be told:** two old disks beside a hole in the leader's log that takes the commit too, or one old disk beside two that can name nothing. The answers are then the same as after
faults in a minority, from which a shard must go on. For an offer, two of the harmed witnesses must name it, or be empty or known to be old.
Counting any log that cannot tell was tried, and stopped a shard over an offer that only its asker had held (1 of 500 seeds with `log-holes`).
`limit_a_claim_gets_a_second_winner_if_the_leaders_hole_and_two_old_disks_take_it_together` shows what is left. Stopping for it would let one hole and a power cut
stop a shard, which `an_entry_that_only_one_damaged_log_had_bars_no_leader` forbids.

## Test

`a_shard_stops_if_a_held_claim_is_in_a_hole_in_every_log` and `a_held_claim_that_is_left_in_one_log_needs_no_operator` in
`crates/sim/tests/bugs/logs.rs`, and for old disks the stories from `a_shard_stops_if_holes_and_an_old_disk_…` on. `crates/model/src/harm` has both rules.

## Cost

Nine bytes of log for each hold that is open when the note is written; not timed. The log has a new record, and the answer
to a rejoining replica a new field. Older logs are read as before.

If a majority's logs have holes in their last quarter second, with no note after them, the shard now waits for an operator even
if entries follow those holes.

A shard now waits for an operator if two disks are harmed, one has lost the only copy of an entry, and the replicas need all five answers to rejoin. That entry may never have been committed.
A follower's hole and a leader's old disk are two such disks.
The same goes for an offer, with three of its four witnesses. See [the wait that this leaves](two-harmed-disks-stop-a-shard.md).
