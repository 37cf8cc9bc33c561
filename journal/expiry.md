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

## Making it final

`not_found` and `id_expired` now take a turn, as an operation without a step (`order/lookup.rs`). That counts every
hold without a rule of its own. An expiry raises a number in the list's agreed state, by the *id's* time and not the
clock's, so a wrong clock leaves no mark on later ids. Every replica skips a step under an older id.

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
