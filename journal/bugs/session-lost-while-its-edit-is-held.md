# A session was called lost while a held claim had its edit

## How it showed

A session's edit had left its node only inside its own claim. All nodes crashed, and that node lost its disk. Until a leader had
recovered the claim, the session got `session_lost`, and dropped a token whose claim and edit both survived.

## Cause

An edit passed for lost once no replica's object had it. A claim that is only held is in no object yet.

## Fix

If the token names a turn that the list has yet to take, the answer is `behind` or `session_unreachable` until the present
leader has recovered what was held, and for as long as anything is held on the list here.

## Test

`a_session_is_not_lost_while_a_held_claim_has_its_edit` in `crates/sim/tests/bugs/holes.rs`.

## Cost

Such a session that really is lost hears so only once the shard has a leader. No format changes.
