# A sound heir refused reads after a restart beside a damaged peer

Status: fixed, [also after several restarts](sound-disk-refused-a-read.md#what-is-open), as for a founder.

## How it showed

The simulator found it, with seed 545 `--with log-holes,moves,late-returns` on `e58ce6f`. A read without a token got `behind` from a node whose disk had lost nothing.
That node had just taken over its seat, and then restarted. Of the other two regions one was down, and one had a hole in its log.

## Cause

An heir that had not been a full member [could not tell itself from an emptied disk](../holes-in-logs.md) once it had restarted. If it heard of a hole in some log, it might have been filled from that peer, and so lack a claim that it once showed.
It refused until a peer without such a doubt had answered (`may_have_shown_more` in `spread/read.rs`). But a restarted replica with a sound disk is promised to answer `unverified`.

## Fix

Until the heir has settled, the map names the files that the seat passed to. On those it now answers, [as a founder does on its own](sound-disk-refused-a-read.md#fix).

## Test

`a_sound_heir_that_restarts_beside_a_damaged_peer_shows_its_copy` in `crates/sim/tests/bugs/moving.rs` fails without the fix.

## Cost

[As for a founder](sound-disk-refused-a-read.md#cost): an old snapshot of those files answers `unverified` too.
