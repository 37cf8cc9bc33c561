# A sound founder or heir counted as harmed, and a minority's faults stopped a shard

Status: open in part. Four causes are fixed, and some heirs still count as empty.

## How it showed

Random stories harmed the disks of a minority, and gave no operator's word. In 17 of 3,500 the shard then ordered nothing, with all five connected and nothing lost.
Each had a founder or an heir that had not yet been a full member.

## Cause

A shard waits if a majority may have lost a claim. Four rules counted a sound disk towards that majority.

- A founder's first answer counts at once, and is not asked for again. When that same life rejoined, the answer looked like one from an old disk.
- A founder or an heir counted as empty while no log met its bar, though its own log was whole.
- An heir got no credit for the log of a full member that had restarted, and was still short of its bar.
- Nor for any log that reached it after a restart, once it had rejoined in either life.

`57ba3db` had the second, the third and part of the fourth. The rest came with [the new count of harmed disks](signs-of-a-loss-were-dropped.md).

## Fix

An answer that counts is never held to be outrun, and an unmet bar matters only on a disk that is harmed (`life/rejoin.rs`).
An heir gets credit for a full member's log whatever the bar, unless one of its own lives may have counted on another disk (`is_on_its_first_disk` in `life/succession.rs`).

That fix at first gave a second winner. An heir rejoined, and then got credit for a log from an old disk. The peers had known that disk to be old,
but keep only each seat's last life. So an heir that has rejoined now gets credit only if its last tenant had rejoined too, and so knew what its disk was worth.

An heir that had rejoined twice without its log used to forget that it did so on one disk. Format 4 stores that (`first_disk_of`).

**Still open.** These heirs count as empty, though no disk has lost anything:

- One that rejoins before it gets the log of a last tenant that restarted before it first answered, for the reason above. After a later restart the heir has the credit, since it stores the first answer's bar (`inherited_bar`).
- One whose last tenant was itself a founder or an heir that had not been a full member. This is by reading, and has no story.

The simulator's seed 31034 `--with operator,moves` on `e58ce6f` is of the first kind, but for a restart of the heir too. The heir rejoined before it had the snapshot that its last tenant's log needed, and both were killed within a tenth of a second.
It got the log after the restart, and no credit for it. Another of the three disks had been rolled back and had not caught up, so the shard waited for `accept-loss`.

In a restore, the regions that still wait for their copies count as harmed beside a hole or an unmet bar. That too is by reading.

## Test

`one_hole_stops_no_shard_though_a_founder_rejoins_…` in `crates/sim/tests/bugs/logs.rs`, the two stories `two_empty_disks_stop_no_shard_…` in `crates/sim/tests/rules/rejoining.rs`,
and in `crates/sim/tests/bugs/moving.rs` the stories from `two_empty_disks_stop_no_shard_…` on.
`an_heir_that_has_rejoined_gets_no_credit_for_a_log_that_may_be_old` shows the second winner.

`crates/model/src/harm` now demands that two old or empty disks never stop a shard. Its mistakes `DoubtABarredNewcomer` and `CreditNoBarredLog` are the second and third causes.
It cannot show the other two, since it has no messages.

## Cost

The answer to a rejoining replica loses a field, in wire version 6.

Such a founder or heir now passes for sound exactly as a restarted full member does. So if its disk is an old one that shows no sign, and two others are emptied,
the shard can go on without a claim that only those three had. That takes harmed disks in a majority.
`limit_a_claim_gets_a_second_winner_if_an_heirs_early_snapshot_meets_two_empty_disks` shows it. `57ba3db` waited there, as it did beside a sound heir that had restarted.
