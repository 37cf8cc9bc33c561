# Four healthy regions never ordered

Status: open in part, when no leader answers. No fix exists for that: the three that are left cannot tell it from an old disk that had helped to commit the entry.

## How it showed

North rejoined while only the leader had an entry that it never committed. The leader died for good, and south came back empty. All four had rejoined, and no claim was ever decided again.

## Cause

North's bar was the end of the leader's log. South took north's bar, and north took it back from south. No log met it, so two of the four never voted.

## Fix

A leader that has committed in its term gives its commit point, and that is the bar if three answers show no later term. A leader that has heard of a new life
no longer counts the old one's acknowledgements, so the old one helped to commit nothing more.

With no leader among the answers, nobody can tell whether a follower's last entries were committed. If all who have them then die, `status` advises `trellis vouch`, which lowers the bar.
Meanwhile a claim is refused with `no_majority`, where it used to get `overloaded`.

## Test

`four_regions_order_though_one_has_an_empty_disk_…` and `no_bar_outlives_a_leader_…` in `crates/sim/tests/rules/restarting.rs`. `three_regions_wait_for_an_entry_that_an_old_disk_…` there is the history that they cannot tell from the open one.
The rejoin model has the rule, and the mistake `BarByAnyLeader`.

## Cost

None, but a few bytes in an answer.
