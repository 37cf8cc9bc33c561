# Losses were forgotten when there were too many to name

## How it showed

Rot took the unspread edits of 600 lists at one node. A read with the token of one such edit succeeded without it. And of
1,500 lists that had never left a node, 476 read as empty after its store was lost.

## Cause

The record of losses keeps 512 notes, and dropped the oldest. An edit without a note passes for retired. The log keeps the
names of 1,024 lists that no peer has, and ignored any more.

## Fix

A note that is dropped leaves its span of dots behind, merged into one span for each origin. No token's dot in that span passes
for retired, on any list.

The log notes that there were lists beyond the 1,024, until a peer has them. If a hole without fingerprints is found
meanwhile, its whole range counts as lost: each list in it that is empty answers `behind` until the loss is accepted.

**Still open:** the doubt covers edits that survived too, whose sessions then get a false `session_lost`. That is new with this fix, and
less harmful than a read that silently lacks an edit. `known_issue_a_session_is_called_lost_over_a_surviving_edit_if_too_many_lists_lost_one` shows it.

## Test

`tests/cases/disks-05-lost-list-reads-as-empty`, and
`a_session_is_told_of_its_lost_edit_though_more_lists_lost_one_than_the_record_names` in `crates/sim/tests/bugs/holes.rs`.

## Cost

After such an overflow the doubt is wider than the loss. Lists that were never touched answer `behind` until the operator has
spoken. A session gets `session_lost` for an edit that survived, if that edit lies in the span and was retired before the
session's token was next used. The record of losses and the log each have a new kind of entry; older ones are read as before.
