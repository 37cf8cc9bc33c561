# A loss goes unreported if rot takes the edit's row, the base and the log

Status: fixed by [noting the last edits](../noting-the-last-edits.md). The rest of this entry is from before that, and its three stories now begin with `a_loss_is_reported_`.

## How it showed

It was read from the code, and then shown with a story. South takes an edit behind a cut. Rot takes that list's row, every version of the shard's base, and the whole log.
The edit's session gets `session_lost`, as it should. But `trellis status` reports nothing, and a backup passes for whole. If any one of the three is spared, the edit is either back or reported.

The work on [the log's last write](last-write-damaged.md) found that less is enough if the edit is in no checkpoint yet: a hole at the very end of the log.
On real processes `trellis status` showed a damaged log until the node had rejoined. The add was gone, and the backup exited with 0.

## Cause

The base counts the edit, and the log names its list. With both gone, south is left with the same disk as if it had never taken the edit, and no peer has heard of it. So it is with a disk that is emptied.
An edit that is only in the log is counted by the node's next edit, and at the log's end there is none.

## Why it is not fixed

Take two runs that differ only in that edit, and let the damage take every byte that tells of it. No disk then says which run it was, so the backup exits alike in both, and is wrong in one.
A further record of the edit only adds to what the damage must take, and an emptied disk takes it all.

So the one way to report it is to report every such damage. That was tried: a repair that replaces a lost base, beside a hole in the log, noted that edits may be missing.
The first story below then got its report, and the same story without the edit got a false one. The other 242 stories were unchanged. It was not kept. A disk that has rotted all over would then make each backup exit with 3 until `accept-loss`, though as a rule all its edits had spread.
An operator who empties that disk would get no alarm for the same loss.

A trace can be left: another row may have a later edit of the same origin. That is not looked for, since a row keeps only its last number of each origin, and so shows no gap.
Nor was it tried to note each shard's last edit in `log/tail`. That would cover a hole at the end while the tail is spared, but the log would have to know what its batches mean.

## A gap that only the base knew

Found with a story, while trying to break [a fix](salvaged-edits-out-of-order.md). It is older than that fix. A hole in west's log takes an edit that no peer has.
North is away, so [the gap waits in the base](gap-in-a-log-was-forgotten.md). Rot then takes every version of that base. The log has only later edits, and a start without a base takes the earlier ones to be in rows. The backup passes for whole.

**Tried, and not kept:** a start without a base takes the edits before the log's first for a gap. The loss is then told. But a cut-off node that loses only its base then reports the edits in its sound rows as lost.
To tell the two apart the log would have to keep the gaps too, in a new kind of record. That was not tried.

In `crates/sim/tests/bugs/logs.rs`, `known_issue_a_loss_goes_unreported_if_rot_takes_the_base_that_knew_of_a_gap` shows it.
`a_backup_is_whole_if_rot_takes_the_base_of_a_cut_off_node_and_no_row` is the story that failed with the attempt.

## Test

In `crates/sim/tests/bugs/holes.rs`: `known_issue_a_loss_goes_unreported_if_rot_takes_the_row_the_base_and_the_log`.
`a_backup_is_whole_if_rot_takes_a_row_the_base_and_the_log_but_no_edit` is the same story without the edit.
`known_issue_a_loss_goes_unreported_if_rot_takes_the_end_of_the_log` shows the smaller damage.

## Cost

Nothing was changed, so none. Until it is fixed, a backup's exit code 0 says that no loss is known, not that none has happened.
