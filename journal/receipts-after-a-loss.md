# Receipts outlive an accepted loss

**The problem.** Outcomes are stored by position, apart from their list's row, and rot often takes the row and spares them. After `accept-loss` the list went on from an older row, or from nothing, so
its positions and rounds came again. A reader who told repeats by the round, as the manual said, dropped the next real receipt (`runbook-05:ROUND=1`).
Backups and refills go by the row's position, so a backup exited with 0 without receipts that were whole on its node's disk.

**The choice.** From format 6, the replica that begins a lineage first asks every seat for its outcomes beyond the row (`recovery/outliving.rs`). The list goes on after the last of them, and keeps the
receipts as its own outcomes. Peers, backups and the feed then carry them as they carry any other. The search for names also reads the outcomes, so a list that is lost whole gets a lineage too.

And a reader tells a repeat by the list and the `stamp`. That changes a promise, but no store can keep the old one: a restore takes rounds back, and a list that is lost without a trace looks like a new one.

| Tried or weighed | Why not |
|---|---|
| [Move a receipt aside](bugs/given-up-receipts.md) when its position is taken again | It is what format 5 does. Only that replica's feed finds it there, and the round still comes again |
| Ask the seats only for their highest position and round | Replicas differ in which outcomes rot has spared. The one that a backup or a refill copies may lack a receipt that another has |
| Ask for the whole shard's outcomes at once, with the logs | By estimate that is 65 MB from each seat to each, at the peak's size. Asking for each list, and only at the replica that begins its lineage, costs two more round trips |
| Keep all the outcomes, not only the receipts | The retry of a claim would be told `won` for an item that the list shows as free. So an outcome for nobody takes each such position, and overwrites the old one at every replica |
| Always go on in the round after the last outcome's | The first draft did. Five stories failed the checker with "the round went from 0 to 1 without a checkout", where only a claim had been lost, and apps take a new round for a checkout. A list now stays in its round unless an outcome shows that this has ended |
| Take from the list what its surviving receipts bought, and end its claims | A receipt has quantities, and not which edits those were. The list stays as the best row has it, and no claim ends, so nothing is won twice that was not before |
| Give the receipts new places in the feed | Every reader would get them again, and none until the shard's next entry. They keep their indexes, unless the log has gone back |

**A trap.** An import asks whether the cluster has taken a folder's steps, and goes by the position, the last stamp and the ids that have run. A list that had simply adopted those would pass for having taken the
given-up checkouts, and the import would leave what they bought. So the list notes a stamp and ids just after theirs, and an import does not read a skipped round as the end of its claims.

**What stays.** We meant to delete `given_up_outcomes.rs`. But a cluster of format 5 still needs it, and so do the receipts that such a cluster has left behind, for a day after it is finalised.
It also guards a list that nothing shows to have lost turns: one whose replicas have all lost their logs and their records of progress, beside a whole but older row.

**Tests.** `runbook-05:ROUND=1` and `runbook-09`, on real nodes. Every seed with `total-loss` demands that each replica ends with every receipt that some store could still read.
