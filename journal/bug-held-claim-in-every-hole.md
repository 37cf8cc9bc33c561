# A held claim that was in a hole on every disk got a second winner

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

**Still open:** a witness on an old disk says that it never had the offer, and is believed. So if holes take the hold from all other
witnesses, the item gets a second winner. The shard could also wait whenever a majority has lost the hold and no restarted witness has it.
That has not been tried: every restarted replica would have to name all that it holds or has logged, and some offers that were never decided would stop the shard.
`known_issue_a_held_claim_gets_a_second_winner_if_holes_and_an_old_disk_take_it_together` shows it.

## Test

`a_shard_stops_if_a_held_claim_is_in_a_hole_in_every_log` and `a_held_claim_that_is_left_in_one_log_needs_no_operator` in
`crates/sim/tests/bugs/logs.rs`. The rule is not in `crates/model`. It only ever keeps a replica from rejoining.

## Cost

Nine bytes of log for each hold that is open when the note is written; not timed. The log has a new record, and the answer
to a rejoining replica a new field. Older logs are read as before.

If a majority's logs have holes in their last quarter second, with no note after them, the shard now waits for an operator even
if entries follow those holes.
