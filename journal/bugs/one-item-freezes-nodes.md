# One item's concurrent changes froze every node

Status: fixed. The fault under "Still open" went with [the first lattice](../edits-that-carry-their-meaning.md). The rest is as it stood before.

## How it showed

During a cut each side made 3,000 changes of +1 or -2 to one item. A minute after the heal most nodes stopped answering
for any list, and did so again after a restart. So did one session that roamed across a cut, 600 changes whose numbers
arrived out of order, and one `remove` of an addition that 5,000 `only_seen` decreases had seen.

## Cause

An item's quantity is the best of many *offers*, and a blind decrease takes what the edits that it saw came to. Both were
worked out pair by pair. That costs the cube of the concurrent edits, and up to the fourth power with blind decreases.
Every replica must take every merge and every collection, on the thread that serves its other lists.

## Fix

An item with over 256 standing edits is *long* (`bag/long`). So is one with a cycle among more than 24 blind decreases.
A long item follows the same rules as far as prefix sums can. Counting it takes time near linear in its edits whatever
they are, and one more edit costs in proportion to the edits that knew it before it arrived.

- Each origin's increases lie in up to four *lanes*, in each of which a later one saw at least as much. The increases
  that count for an offer are then a suffix of each lane, and the higher numbers of its own writer.
- Blind decreases are settled in the order of the dots that they saw, which has no cycles. Each tries the most likely
  offers in its past, and then the newest: the *k*-th such decrease of an origin looks at 4,096 / *k* increases.
- The first 256 edits, the *head*, keep to the exact rules (`bag/long/head.rs`). At first all changed rules at once, and
  the add of 1 that made an item long could move it from 31 to 48. An edit that saw all others is never in the head.
- Decreases that came after the same removals share one pass over the removed rows (`bag/shrink.rs`), and
  [others share most of it](decreases-among-removes-froze-nodes.md). That is exact.
- A fold is left undone if one of its checks would compare over a million pairs, and a few for each edit. The count depends on the agreed rows
  alone, so all replicas decide alike.

| Set aside | Because |
|---|---|
| The exact rule with a budget of steps | A replica that counts edit by edit would run out elsewhere than one that counts all at once. |
| Only the increases that saw an increase count for its offer | After `-1 ‖ -1`, two concurrent adds would show as one. |
| Suppose that earlier blind decreases took all that they asked for | It was built. An item that kept falling rose to 828, since later decreases found nothing to take. |
| The new rule for every item | Folds around gaps rely on the exact rule, and small items would lose exactness for nothing. |

## Test

`crates/lattice/tests/lattice/long.rs` has the loads above at up to 40,000 edits. It also requires one quantity whatever
the order and the batches in which edits arrive. `histories.rs` tells its stories, the specification's table among them, on a
long item too. `long_promises.rs` holds random long items to each promise about quantities, where it leaves one answer. On real processes: `tests/cases/run edits-01 edits-08 security-01`.

## Cost

No format changes. An item that is not long shows what it did. A long one shows the same where its edits came one after
another, or where its changes never went below zero. It can differ from the exact rule if it went below zero while over
three sessions were ahead of one replica, or if blind decreases raced near zero. An earlier version then shows another
quantity, and so may a late edit that pushes another out of the head. A fold never changes the agreed quantity.

An edit that changes the head has the item counted anew, which can happen a few hundred times. With the longer search for offers, the
tests of blind decreases near zero take up to twice the processor time that they did when the following was measured.

The looks at the newest offers came later still. Counting an item with 600 edits near zero, all with `only_seen`, took 1.8 times as long
with twice as many looks, and at worst 0.16 s in place of 0.035 s. They can change the quantity that an earlier build stored for a long
item, so [that is counted anew](stored-quantity-of-a-long-item.md).

On one core of a busy machine, an item with 100,000 plain changes on two sides merges in 0.2 s, and its two
collections take 0.7 s together. With five origins, thirty roaming sessions and blind `only_seen` decreases, that is 3 s and 5 s.
Collections of that size run [on another thread](collection-held-up-other-lists.md).

## Still open

**A blind decrease with `only_seen` can take too little.** It takes at most the quantity that it saw, which is the best of all
offers in its past, and it cannot try them all. Of 250 random histories near zero, in which every decrease said `only_seen`, a decrease of everything
left something in 12 while it tried only the likely offers. With the newest too, at 8,192 / *k* looks, it left 1 in three of them. A history that hides the best offer behind thousands of others leaves more:
`known_issue_a_late_decrease_can_take_too_little_of_a_long_item_that_raced_below_zero` in `long_promises.rs`.

| Tried or weighed | |
|---|---|
| Try every offer | It costs the square of the edits, and a few histories with many repeats still end 1 too high. Counting 8,000 racing changes with `only_seen` took 19 s of processor time in place of 0.35 s, and gave 0 in place of 12. |
| Look at 32,768 / *k* increases | One recount of 600 repeated edits took about a quarter of a second, and each further repeat causes one. |
| Let the *k*-th decrease look at one in *k* of all increases | It was built, and took about 1.5 times as long. It cures that test and [the fold's](collection-moved-a-long-item.md), but not the bug: with one small decrease before the large one, 10 are left again. And it changes quantities at an upgrade. |
| Try the last and the deepest offer of each lane | That was the rule before. One history in ten failed. |
| Also try the increases that it knows only by another copy | It was built, and cured one of three such histories. |
| Take the most that it could have seen | It could then take a concurrent add, which is the worse mistake. |
