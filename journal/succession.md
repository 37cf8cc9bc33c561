# What a seat keeps when its node changes

2027-01-04. A move used to be "a node with an empty disk rejoins", and a node that was absent was simply let go. Both
were simpler than is safe.

## The old tenant's edits

A replaced node may have acknowledged edits that no other has. Once the map had let it go, `sync: all` went without
them, folding summed up what its `remove` had seen only part of, and a backup called itself whole.

A seat now names all its predecessors, each until it reports that a majority has its edits, or is declared destroyed.
The move itself ends without it. Everything else already asked "is a predecessor undrained?", and became right.
A replica that learns of a new tenant before the map does counts that region as unheard, since there may have been others between.

The cost falls on the operator: a dead machine leaves its region unheard until someone says `--destroyed`. `status` and an alert say so.

## The old tenant's vote

With three answers needed, a minority that failed in mid-move left the heir with two, and the shard without a majority.
And since a move counted as a lost disk, a move plus one real loss lost committed entries. The simulator showed that
as soon as it stopped keeping the two apart (1 of 500 seeds with many moves, in three regions).

| Tried | What happened |
|---|---|
| The old tenant tells its term, log end and holds | Thought through only: if its log is the only complete one, nobody can be elected. So the log's tail comes too. |
| Ask it only when too few peers are in reach | Cured the outage, and not the lost entries. |
| **Always ask it first** | A move forgets nothing. |

Its word is the whole truth only for the heir's first life. A second one, on an old disk, would get promises from
before the first had voted. Neither end can know that by itself, so the map records which run of the heir said it was ready.

At first an heir took the old tenant's log only in place of an empty one. One seed in 100,000 showed the hole: a node got its seat
back before it had erased its old log, kept that, and counted as having inherited. With a new disk elsewhere, all the logs that
the seats then had were short, the bar fell to them, and decided claims were decided again. Now the better log replaces the worse,
and while it cannot, the heir has not inherited and no bar falls.

## A power cut, one node down, one new disk

The three restarted nodes each needed three answers, and the new disk's counted only once it had the log, which took
a leader. Now its answer counts once it has rejoined, with its bar in place of its log. That takes no new risk: had the
three not restarted, the same four would have ordered on the same knowledge.

A wrong guess followed: that every answer could carry its bar. After a power loss, replicas then take bars from each
other, and those outlive the log that set them: in 1 of 1,500 seeds nobody could be elected. So only an empty disk goes by
its peers' bars, and when all have answered, the best real log is enough.

## Suspicions that were true

`vouch` covered a seat that a disk had just been given, and a disk stayed a full member of a seat that it had lost while
down. Each gives a second winner; each has a story, and a planted mistake that the story catches.
Mutation testing later found [two more](pinning-rules.md#the-survivors-that-were-left-and-four-more-files), in words from an earlier tenancy.

So was the one that a backup straight after a total loss of power misses claims that are only held: a replica's reach now names its holds.
An erase cannot be left half done: the store replaces the shard's file in one step, and a node that crashes before that finds the shard again, and erases it then.

## Settled, but not on disk (2027-01-05)

A replica called itself settled as soon as its memory was, though its log had stalled. On that word the simulator's operator replaced the next disk, the first
node crashed, and two of three disks were empty (seed 1045, `--with operator`, once that swapped folders). The map lets a seat's last node go on the same word.
Status is the one output that does not pass the outbox, so it now waits for the sync itself.

## When an heir cannot rejoin (2027-01-05)

With three regions, an heir needs both other seats. Seed 29058 (on dbe0fd2) destroyed one of them a moment before the heir was seated, while
the old tenant was down. That one came back, but after a restart its promises are worth only an old disk's, and `vouch` refused an heir.

| Option | Outcome |
|---|---|
| Seat no heir while another tenant is absent | Not built. The map learns of a death seconds late, and two removed nodes that still run would wait for each other. |
| Fill a destroyed seat at once, though another heir is unsettled | **Kept**, since that vote is gone anyway. It did not cure the seed: the shard was the map's own, so no map could change. |
| Let the operator vouch for what the heir inherited | **Kept.** The old disk says in which tenancy it was a full member, if it still has that tenancy's holds. |

At first that did not help an heir that had itself restarted (seed 118987 on e43089d). The map now also records on which
[files](two-old-disks.md) the heir ran, so the word counts for any later run on them, and for no empty disk in their place.

A bar could also outlive its log. A replica kept the first answer of an heir that still expected to inherit a log, which had meanwhile
been lost with an old disk (seed 18463 on ca335f5). Such an heir is now asked again.
