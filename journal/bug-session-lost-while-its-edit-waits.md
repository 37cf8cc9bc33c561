# A session is called lost while its edit waits at a peer

Status: open. No fix has been tried.

## How it showed

In one seed of 600, a node took an edit and came back on another disk. A read with the edit's token got `session_lost`, and a peer had the edit a moment later.

## Cause

That peer had received the change, but lacked something that it builds on, so the change waited beside the list. An answer to a fetch tells of changes that wait
behind a hole in the log, and not of these. So every seat seemed to lack the edit.

## Fix

None yet. The edit is not lost, but the session drops its token. An answer could say that changes wait, and `seek_session` then give `behind`.

## Test

`known_issue_a_session_is_called_lost_while_its_edit_waits_for_another_at_a_peer`, in `crates/sim/tests/bugs/holes.rs`.

## Cost

None so far.
