# Two replicas began one lineage from different states

Status: fixed.

## How it showed

Found by the simulator: seed 59 of `c538134` with `total-loss`. After `accept-loss`, two replicas had agreed on different lists at the same turn.

## Cause

Each replica that had lost the list gathered the logs, took the turns in them, and began the new lineage for itself. They were meant to come to the same.
But one looked at its own log after a new leader had begun it again, and so took a held offer where the other took the entry that had amended it.

## Fix

Only one replica begins a lineage: of those that have lost the list, the one in the first seat. The others fetch it from there (`leaves_lineage_to_a_peer`).
A replica whose copy lacks a retirement is passed over, since it cannot get the best copy. Without that, 55 of 1,200 seeds never ended their loss.
So is one that is not well, since a test showed that one full disk then kept the loss from ending anywhere.
By reading, two could still begin if one gains that retirement just as it is passed over, or ails and can still write. A further 46 runs with ailing, slow and paused replicas showed no difference. No run has shown it, and no model has these rules.

## Test

`of_the_replicas_that_have_lost_an_object_only_the_first_begins_its_lineage`, and `tests/cases/disks-16-one-full-disk-blocks-accept-loss`. Of 1,200 seeds with `total-loss`, and 800 with `early-acceptance`, `log-holes` and `holes`, none failed.

## Cost

An accepted loss takes a few more round trips. It needs the word at that first replica.

## When the full disk had led

`disks-16` later failed in 37 runs of 40: all those in which the full node had just been elected. Its peers went on to a new term without it. It then took itself to be owed their entries,
which a full disk never takes, and kept silent about its copy. A replica that is both full and damaged now expects no entries, and so answers after 10 s.
