# A session was called lost while its edit waited inside a claim

Status: fixed.

## How it showed

Found by the simulator: seed 5023068 of `c538134`, one of 50,000. A node took an edit and a claim, and then lost its disk.
The session got `session_lost`. A moment later a new leader decided the claim, and the edit showed everywhere.

## Cause

A claim carries the edits that its node has not yet agreed with the others. Those had reached the peers only that way: in an offer that they held,
or in an entry that no leader had committed. Asked for the list, each peer answered from its object, which has neither.

## Fix

A peer's answer now names the origins of such edits in its held offers, as it did for [changes behind a gap](session-lost-while-its-edit-waits.md).
While it has no leader that has recovered, it also says if its log has an entry for that list which the list has not taken. Until both have ended, the session gets `behind`.

## Test

`a_session_is_not_lost_while_its_edit_waits_in_a_held_offer` and `a_session_is_not_lost_while_its_edit_waits_in_an_uncommitted_entry`, in `crates/sim/tests/promises.rs`. Both got `session_lost` before.

## Cost

A true `session_lost` waits for a leader, if a claim on that list was under way. An answer to a fetch is about eight bytes longer for each origin that it names. No format changes.
