# Late copies, gaps and blind decreases

2027-01-05

This follows [edits with names](edit-names.md), and mends five faults in that design. Times are from one core of a busy machine, and are rough.

## A repeat at an old disk

A phone's numbered add of 5 was over a minute old everywhere. It was sent again to a cut-off node on an old disk, and a decrease
or a remove followed there. When the copies met, the second was dropped as a repeat. The later edit had seen only that one,
so the list showed 5 where 4 or nothing was due.

The late copy is now kept as an *echo*: a row that counts nothing, and is a twin of the first copy if that is still there. A fold
keeps the lowest and highest number of each writer that it has summed, so an echo also finds its first copy inside a sum.

Set aside: keeping the copy only if its first is there. A fold's range grows, so two replicas could decide differently, and would
then differ for good. Whether a row is kept must not depend on when it arrives. Only its meaning may.

The simulator found a relative. A session's `remove` overtook its `add`, and was forgotten with its id while the add was on
its way, which then counted. An edit that is already removed when it is taken now says so itself.

## Gaps

Rows behind a gap in a writer's numbers cannot be dropped for 30 days, and counted for nothing: 75,000 changes by 0 left 30 MiB in an
empty list. Now 16,384 are taken and the rest refused. Writers were unbounded in the same way, and are now held to 65,536. Neither counts
against the items' 16 MiB, since removing items would then make no room. A `remove` was never refused, so those piled up behind a gap, until they got [a bound too](bugs/removes-behind-a-gap.md).

One such row also kept every edit that had seen it from being summed. Now the fold goes around it, and takes the amount that
leaves the total as it was. That is not quite exact. The missing edit comes after the summed ones, and before the row that they saw,
and in such a cycle a sum may forgive other decreases than its parts would. So up to 128 edits waited instead, until [shares](#a-sum-around-a-gap) made it exact.
With five sessions changing one item 200 times a second behind a gap, on real processes, a backup stayed near 200 KB from the 85th second on.

## A blind decrease

A decrease at a replica behind its session shrank by all that was removed of what it saw. So one removed unit ended any number of
them: 6,000 changes of ±1 by a roaming session, beside a removal of the first add, left 2,906 where 30 were due.

| Option | |
|---|---|
| Name its increases as its past arrives | Each name needs those of all earlier blind decreases, in their own pasts. That is the square of a busy item's edits, with or without a removal. |
| Name it in the entry that agrees on it | The same edits would show differently before and after that entry. |
| Let it never take more than is left | It would lose its overdraft, and `5 ‖ (-3, +7)` would give 12. |
| **Shrink it, then let it regain what is left of all that it saw** | Chosen (`bag/blind.rs`). It needs only sums, which folding keeps, and costs nothing unless a removal was concurrent. |

A later decrease may have named what it would regain. It yields to those, and while it holds anything that it regained, new
decreases go blind as well.

Where a removal is concurrent with many blind decreases, the cost is still their square, as it was before:

| Changes | The removal arrives, before → now | All collections, before → now |
|---|---|---|
| 500 | 5-14 → 4-10 ms | 17-39 → 33-64 ms |
| 2,000 | 0.1 → 0.1 s | 0.26 → 0.6 s |
| 6,000 | 0.9 → 0.7-1.2 s | 2.4 → 5 s |

## What an old disk cannot do

The common cases of both were [cured later](bugs/edits-from-a-returning-disk.md). The proofs still hold for the rest.

A `remove` at an old disk may have seen only some of the edits that the others have since summed. It leaves the sum, as the rule for a
node that could not get the list says. Taking just its part is impossible in a list whose size does not grow with its past:

Let *k* sessions each add 1 to an item, one after another. Then any subset of them remove their own add, with `only_seen` and no token. A
disk was copied after the *j*-th add, and takes a `remove`. The right quantity is the number of adds after the *j*-th that were not removed. The
disk knows nothing of the subset, whatever it sends along, and the others do not know *j* in advance. The answers for all *j*
spell out the subset, so the others must keep *k* bits, for as long as an old disk may return.

Letting the removal carry the amount that it saw would be wrong in the worse direction. After add 5, a copy of the disk, -5 and +5, it would take an
add that it never saw.

A blind decrease at such a disk has the same trouble. If it saw an add that was removed and forgotten, it should end. If it saw none, it
should count. Telling these apart takes a mark for every item that was ever removed. It counts.

## A busy item's size

An item keeps the last 32 edits of each region that changed it at once, at 29 bytes each. With four regions the list of
`scenarios/tombstones.toml` was 3.1 times a fresh one. Dropping the writer once an id has expired would have saved 9 bytes, but a session's late
`remove` finds its own adds by it.

A tall item is only ever read whole, so it is now stored with each number as a difference (`bag/dense.rs`). Ordinary items are packed as before.
A kept edit takes under 12 bytes, 2 of them its share of 32 writers' names. The scenario's test now gives 1.3 to 1.5 times, in two runs.
Its lists have 20 items and their claims. A smaller list has the same 1.4 KB beside it, and so a larger ratio.

## How we know that it is right

`tests/lattice/oracle.rs` gives the one view that each replica must show, for many items and at both points, from the rules taken
literally. It follows collections only at rest. `histories.rs` covers those that race with edits, against the looser specification, and now
has histories with an old disk and with partial removals. Longer runs with an old disk found more faults: a decrease that shrank for
an echo and for its first copy, and ones that named an increase which a removal had taken through a copy that their replica lacked.

500,000 plain histories pass, and as many with a partial removal.

## Two wrong names

**A false overdraft.** The first copy of a `set` took a decrease that its repeat left, so the writer's next decrease recorded an overdraft
that it never had. It needs no old disk. A decrease now goes blind if a removal may have taken a decrease that its overdraft is owed to, as it
already did for the increases that it names.

**An increase that a blind decrease had used up.** A later decrease named it, beside a concurrent increase. A removal of just the first
ended both decreases, and so raised the quantity.

| Option | |
|---|---|
| Go blind whenever a blind decrease saw the increase | One blind decrease would make an item's later ones blind for good, and their cost is a square. |
| Prefer the increases that no blind decrease saw | Wrong as soon as two blind ones saw different increases. |
| **Let the blind ones take first, as if they had named theirs** | Chosen (`take_beside_blind`). It runs only if one of them saw an increase that would be named. Beyond 32 of them the decrease goes blind, which bounds the work. |

`tests/lattice/blind.rs` knows nothing of the rule: no removal may raise what one session has decreased. It failed at its 28th seed before, and passes 200,000.

New seeds also found a sum that raced with a writer's missing decrease. That writer's next increase forgave it, and no longer paid for a summed decrease that
it had never seen. Up to 128 edits now wait for such a number too.

On real processes, 36 sessions each changed an item of their own for five minutes, roaming, with repeats and late edits, through cuts, kills and old
disks. In three runs of about 50,000 answered edits, every item ended as its edits in order would have it. At an old disk that reached its peers, a `remove`
in the first moment left a sum. One after a read took all, and so did one half a second later.

## What a token showed

`ann +5 a; ann -4 a; bob +3 b; ann -3 c only_seen` gave 1, and 3 at a replica that had the past. A blind decrease was held to the increases
that it saw, not to what was left of them, and the specification allowed that. It is now held to the sum of the edits that it saw, and the
specification to the most that any causal order of them gives.

| Option | |
|---|---|
| A new sum for each such decrease | The square of a busy item's edits, at each edit that arrives out of order. |
| Their plain sum, from running totals | Wrong after a forgiven overdraft: `-3; +7; -7 only_seen` would leave 3. |
| **One sum, wound back to where two pasts part** | Chosen (`bag/past.rs`). It is only made where the plain sum is not enough, and an arrival settles only the decreases that depend on it. |

Five roaming sessions change one item, all with `only_seen`, and it is collected every 50 edits. One run each, on a machine with a load of 90 on 32 cores:

| The item | An edit at one replica, before → now | The most bytes, before → now |
|---|---|---|
| Near 1,000 | 0.04 → 0.26 ms | 3,767 → 3,648 |
| From 1, by ±1 | 0.07 → 0.12 ms | 12,026 → 4,176 |
| From 1, by -2 or +1 | 2.4 → 0.8 ms | 33,558 → 4,457 |

While nothing is collected, an arrival out of order costs in proportion to the item's rows, as it did: 1.8 ms among 4,000, and 3.6 ms among 1,500
near zero. Two long concurrent runs of such decreases near zero still cost their square, since no two neighbours share a past.

Writers' numbers can put blind decreases in a cycle. Breaking it at the shallowest was a wrong guess: 3 of 10,000 lists then changed their
quantity when one of the cycle was summed. Bounds from above and below, each worked out from the other, depend on no order.

## A sum around a gap

A phone's number 2 is -1 of nothing, others add 1 two hundred times, and then its number 1 adds 5. That gave 205 once summed, and 204 before.

| Option | |
|---|---|
| Do not sum while the missing edit could tell | It nearly always could. If it is a large decrease, the phone's later increase forgives it, and must pay for each decrease that it did not see. So a busy item would grow for 30 days. |
| Leave a few rows out, and move the others' amounts into them | A removal at an old disk could take one of those without the rest. |
| **Split the sum into shares that are removed only together** | Chosen (`bag/shares.rs`). It replaces the 128 waiting edits, and what a fold took over from a blind decrease. |

Shares also sum an item near zero whose blind decreases could tell one sum from its parts. The edits still wait if there would be over 128
shares or observers, or if a summed `only_seen` decrease would take more or less according to what one behind the gap takes. The third load above does that beside
such a decrease: it is not summed, and an edit costs 13 ms among 2,000 rows.

`tests/lattice/gaps.rs` knows nothing of shares. It holds a list against a double that is never collected, while any edits fill any gaps.

## A gap that lapsed

A session held back an add for longer than ids last, and sent later edits. Their numbers lapsed, and hid the gap. Its `only_seen` decrease then
overtook the add, seemed to have its whole past, and named nothing. The simulator showed a read that lacked the decrease. Now a decrease
that finds too little goes blind, if its writer has numbers that have lapsed.

## A retirement that is yet to come

An old disk cannot spell out a retirement in a token, so its `set` left the retired edits at a replica that had yet to take that retirement.
Such a row now covers all that is agreed, wherever the retirement is lacking. The fear was that a token from turns that were given up would then take
every later add. But the log has a retirement before any row that saw it. So a row that is agreed without it loses it, and takes only what it names.

## Still open

**The old disk's own view.** After `bob -1 a; save a; restart a; tidy; retire b; ann +1 b; ann =1 d only_seen`, the old disk shows 0 where 1 is due,
until it catches up. It has Bob's edit, not agreed, and a token that names one retirement and not Bob's origin. It has just the same if Bob's edit
never left `a` and another origin was retired, and then 0 is right. To tell these apart a token must say which origins were retired, for as long
as an old disk may return, and retiring exists to stop that. So the disk leaves the edit, which is the safe side.
It now [refuses the read](bugs/old-disk-shows-what-a-set-replaced.md) meanwhile.
