# When an id is too old, and how an outcome is found

2027-01-04. An outcome is kept for an hour after the time in its id. Older ids are refused, since nobody can tell
any more whether they ran.

## What went wrong

One number did two jobs. The *horizon* was the regions' vote on the time, less an hour. It never went back, it was
stored, and every fetch passed it on. Outcomes before it were dropped, and ids before it were refused.

- Three clocks a month ahead for two seconds moved it a month ahead, for good. Every claim got `id_expired`.
- Votes are kept as offsets from the uptime. A leap of one node's uptime moved all its remembered votes, and a fetch then
  gave its horizon to the others.
- `id_expired` was one replica's opinion. An offer that was still held somewhere ran afterwards.
- A search for an id went backwards until it passed that id's time. One id from an hour ahead made every search go to the start.

## Forgetting

Dropping cannot be undone, and clocks can do anything, so the question is how a week of downtime can be told from a
leap of a week. These were thought through; only the last two were built.

| Design | Why not |
|---|---|
| The horizon follows the vote at up to twice the running time | Clocks that stay wrong for two hours still end all claims. After a week down, days of outcomes pile up. |
| It follows the lowest vote of the last hour | The same after one hour. |
| Keep a set of forgotten intervals | Survives everything, but the store, fetches, backups and digests would all need the set. |
| Move at running time; refuse, and later jump, if all regions agree | The simulator started a node while all five clocks were wrong, and it refused young ids: 9 of 500 seeds with leaps. |
| **The same, if the time also fits what this disk or a peer believed before** | No such failure in 500 seeds. |

So there are two numbers now (`host/expiry.rs`). The horizon moves one second for each second that the process is seen
to run, and jumps only after all regions have kept to one time for an hour. The refusals follow the clocks at once when
those are beyond doubt, and destroy nothing. A peer's horizon marks only the list that was copied from it.

The price is lateness. After the whole cluster has been down for over half an hour, old ids may run, or get their
outcome, for up to an hour longer. And some case must remain: if every clock is wrong alike for a day, that is the time.

## Clocks that are wrong from the start

2027-01-05. The simulator had let no clock leap before its cluster was founded. Now 40% of the seeds with leaps begin under wrong clocks.

One case has no right answer. A cluster is founded under right clocks and gets an id from a month ago; or under clocks that are all a month
ahead, and gets an id from now. The nodes see the same, and the first must get `id_expired`. Everything else was the store's fault:

| What went wrong | Now |
|---|---|
| A new cluster believed the first time that all regions agreed on, also if the last right clock had only just joined the wrong ones | It believes only the earliest time that it has seen |
| It kept that belief for a day after all clocks were set back, so young ids expired when they went wrong again | It drops a belief that all regions fall behind, unless the horizon already rests on it |
| After an hour under wrong clocks the horizon went a month ahead, though no id had | It goes no further than the newest recorded id, less an hour |
| A new node took an hour of wrong clocks for downtime, though its peers had told it the time | A running peer's word rules that out |
| The horizon jumped at the moment when the clocks were first believed, past young ids that had just run | It waits an hour from then |
| Regions that were reached only through relays kept their wrong votes after the correction, and outvoted the node | Refusing takes all regions |
| A machine that woke from suspension judged by the last vote | Its own clock counts as it is now |

Not refusing during a cluster's first hour would end the one case too, but the specification has old ids refused from the start.

An expiry is final, so a backup carries it. The simulator allowed for ids that had expired ahead of their time in the first cluster, but not in one restored
from it (seeds 34824, 36833 and 68593 of `c7dca65`). It now makes the same allowance there.

### What remained

Clients take the time from the nodes. So after an hour of believed wrong clocks their ids bear those out, and the outcomes are dropped, as they must be
under right clocks. With one number for the horizon, right ids were then refused until that time came. [The set of intervals](bugs/no-claims-after-wrong-clocks.md)
that was set aside above has since been built.

## What a copy lacks

A long history comes in runs, and the list after them, perhaps from another peer. Only that last peer's horizon marked the list. If it had started
on an empty disk, it had none, and the copy lacked outcomes without knowing it: such an id could have run again. Seed 33740 of `fec6b60` showed it as
a repair that no damage explained. The clocks that were set back there only made a comparison look at old outcomes. The latest horizon of all sources now counts,
and each passes on its own copy's mark, in a repair too.

## Making it final

`not_found` and `id_expired` now take a turn, as an operation without a step (`order/lookup.rs`). That counts every
hold without a rule of its own. An expiry raises a number in the list's agreed state, by the *id's* time and not the
clock's, so a wrong clock leaves no mark on later ids. Every replica skips a step under such an id. (The number has since become [a few intervals](bugs/no-claims-after-wrong-clocks.md).)

Asking a majority what it holds would cost no entry, but an offer that is still in flight could be held a moment later.

## Finding an id

Each outcome has a second, small row: from its id to its position. A lookup is two reads. Those still in memory get an
index only when a search would pass more than 32. Bisecting by position would need no rows for ids that came in order,
but costs twenty reads on a hot list, and the others need rows anyway.

Measured on a lone node on a busy machine, once each: one claim with an id an hour ahead, then 500 claims a second on
that list over HTTP. The node's CPU for each claim, in µs:

| Half-minute | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Searching backwards (`3d5162d`) | 709 | 1,681 | 2,963 | 4,206 | 5,605, and it fell behind |
| With the index | 504 | 447 | 455 | 417 | 402 |
