# After an accepted loss, a list's new steps destroyed its whole receipts, and its erase missed them

Found by a model testing the operator's tools.

**How it showed.** Rot took a list's row at every replica, and spared its outcomes. After `accept-loss`, each new claim made the feed skip one receipt. An erase left the others' text in the feed and on the disk.

**Cause.** Outcomes are stored by position, and the list goes on from a lower one. The first draft looked only at new lineages, but a list that is lost whole begins none.

**Fix.** Each checkpoint of such a list first moves the receipts that it is about to overwrite to positions that only the feed reads. It redacts whatever has a stamp before the erase's.
Skipping positions, as turns are skipped, would have been simpler. But a position is documented as a count, and a repeat would get a `won` that the list does not show.

**Cost.** One scan in each checkpoint, for each changed list that has ever lost turns, or whose shard has accepted a loss in the last two days.

**Left.** A replica that is refilled later, and a backup, lack those receipts. The list's rounds begin again too, so the feed's reader must tell a repeat by its `stamp`. Format 6 [skips positions after all](../receipts-after-a-loss.md).

**Test.** `runbook-04`, `runbook-05`.
