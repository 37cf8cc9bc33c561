# A sound heir refused reads after a restart beside a damaged peer

Status: open. No fix has been tried.

## How it showed

The simulator found it, with seed 545 `--with log-holes,moves,late-returns` on `e58ce6f`. A read without a token got `behind` from a node whose disk had lost nothing.
That node had just taken over its seat, and then restarted. Of the other two regions one was down, and one had a hole in its log.

## Cause

An heir that has not been a full member [cannot tell itself from an emptied disk](holes-in-logs.md) once it has restarted. If it hears of a hole in some log, it may have been filled from that peer, and so lack a claim that it once showed.
It refuses until a peer without such a doubt has answered (`may_have_shown_more` in `spread/read.rs`). The refusal is meant, but a restarted replica with a sound disk is promised to answer `unverified`, so the checker objects.

To answer would take a sign on the disk that it is the heir's first and only one. Without that, an emptied disk could show a list without a claim that was won.

## Test

`known_issue_a_sound_heir_that_restarts_beside_a_damaged_peer_shows_no_list` in `crates/sim/tests/bugs/moving.rs`. Without the hole, the same story shows the list.
