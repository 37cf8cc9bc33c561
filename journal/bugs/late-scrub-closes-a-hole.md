# A late scrub closed a hole that was not repaired

## How it showed

On a slow disk, a claim whose outcome had rotted was sent again under its id, and ran a second time.

## Cause

A scrub ends with a list of all the shard's holes, and the replica took that list as the present truth. Jobs of the store
overtake each other. A clean list from before the rot arrived after a read had found the hole, so the replica took it
for repaired, and had the store forget it. The list that follows the narrowing of a hole had the same flaw.

## Fix

Both kinds of job carry the time at which they began. Their list is dropped if any hole has been found, narrowed or
closed since.

## Test

`a_scrub_from_before_a_hole_was_found_does_not_let_a_claim_run_again` in `crates/sim/tests/bugs/holes.rs`.

## Cost

A hole that only a dropped list shows is found by the next scrub, or by the first read that meets it. No format changes.
