# A session was called lost while a seat's next tenant had its edit

Status: open. No fix has been tried.

## How it showed

The simulator found it, with seed 6048716 on `823a3cc`. A node was rolled back, and answered `session_lost` for an edit of its earlier life. A replica had just got that edit.

## Cause

The last copy was at a node that was copying the shard, in order to take over a seat. Only the seats' tenants are asked. The tenant got the edit from that node just after it had answered.

## Fix

None. Asking a seat's successor too is the likely one.

## Test

`known_issue_a_session_is_called_lost_if_only_a_seats_next_tenant_has_its_edit` replays the seed. It has no story yet.

## Cost

None.
