# Importing across histories

## The problem

`trellis import` was tried on young clusters, and was wrong on old ones in a dozen ways. They had three causes.

1. It asked the shard's version vector whether a list had had an edit. A restore and an accepted loss both make that vector claim too much.
2. It moved rows, and a collection leaves no row for a removal, a checkout or a summed edit.
3. It had no way to say that it could not tell. So it printed a difference, and exited with 0.

## The design

The result is still one ordinary delta, so replicas have no new message.

| Question | Rule |
|---|---|
| Has this copy had that edit? | Its own vector says so. For retired origins the shard's does, if no format 4 restore or loss has touched it. Otherwise the object may prove that it cannot have: every merged row raises its clock, and every dropped row leaves its id's time. Else it is in doubt |
| The shard claims a dot that the list lacks | The row comes under an alias of its origin, which no shard claims |
| Collected removals, checkouts, erases | What the folder has had, and does not show, is taken by a removal that the import makes |
| Older folders | Every dot that the folder has seen counts as seen, with or without a row. A marker dot holds the latest turn that was imported |
| Claims | The outcome says how much was won, and the longest start of the agreed replay that comes to that stays out. If any row was removed or the list was collected, [the item is in doubt](bugs/import-guesses-what-a-claim-won.md). An earlier import's rows are taken back |
| Sums | They replace the live rows if those are an earlier state, and come beside them if nothing is shared. A counter gets one correcting row, which also stands for takes and resets |
| Forgotten ids | They travel in the text of an unset that takes nothing, until a collection takes them in. That needs format 5 |

## What was weighed

Only the chosen way was built, except where a failure is named.

| Instead | Why not |
|---|---|
| Only mend the backup | Clusters that are already restored keep the wrong vector, and a loss widens it with no backup |
| Always use aliases | Tokens name the real dots. The first version aliased whenever the shard's vector was beyond the list's, which is nearly always, and an end-to-end test got `session_lost` |
| Make the claim again in the cluster | It may have been released in a folder that comes later, and another shopper may win between the add and the claim |
| Take a claimed item off the list, also if the backup had it | Its holder could not make the claim again |
| One row for each forgotten id's time | Noting one id opens a gap below it, so no row can stand for a watermark |
| Ignore an operation that is only logged | A client may have been told that it won. It is applied unless a later turn is known, at the risk that a deposed leader's entry never ran |
| Always count an edit whose id the cluster has forgotten | A copy that was sent elsewhere would count twice. But most such edits have no copy, and they must have some way in. So there is `--count-possible-repeats` |

## What the search found

`import_search.rs` ages an object, forks it, and imports copies in any order, twice. It showed these mistakes in the first drafts:
rows that a removal had spent passed for summed; a removal cut into a live sum; a decrease went idle once a sum replaced what it had seen;
a reset left no trace after a retirement; and a live repeat that was already spent counted again inside the folder's sum.
It sums after 2 edits in half its runs and uses the restored object freely, and about one import in eleven is then in doubt. With an idle cluster and an exact backup, the newest folder never is, unless an item was withheld before.

## What it costs

- An import may exit with 3 where it used to exit with 0 and a difference.
- An imported amount takes about 10 more bytes, and an imported list up to two more origins. From a cluster with a format 4 restore it may take one for each origin of its shard.
- Each edit with a number or an id of its own makes one more lookup in its list.
- An import reads each shard of the folder twice.
