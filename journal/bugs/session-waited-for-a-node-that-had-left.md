# A session waited for ever for a node that had left

## How it showed

An edit died with its only disk. Its node came back empty, was later removed, and was switched off. The session's reads
got `behind` for good, where `session_lost` would have told it to drop its token.

## Cause

An edit counted as lost only on the word of its own node, or if that node was declared destroyed. A node that had left
in good order could give neither.

## Fix

A node that is no member and that no shard awaits has handed over all that it had. If every seat lacks an edit of such a
node, in answers that were given after it left, the edit is lost.

## Test

`tests/cases/audit-04-session-waits-for-a-node-that-has-left`, and the story
`a_session_is_lost_though_its_node_has_left_and_is_switched_off`. The story `a_session_is_lost_though_its_node_comes_back_empty_to_no_seat`
expected one more `behind` before `session_lost`, which now comes at once.

## Cost

None on disk or on the wire.
