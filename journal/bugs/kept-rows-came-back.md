# What a checkout had kept came back, or was counted short

Status: fixed in format 6. [The fix for kept sets](kept-set-lowers-a-late-set.md) had left two corners that were only reasoned. Tests showed that both gave wrong answers, under cuts alone.

**A late add showed too little.** Two checkouts each kept a set, and put both in one stack. The second round's decrease got only the layers above the first round's set, and took the rest from a late add.
[The API](../../docs/api.md#decreases) says that the largest set counts within a round, and that a decrease takes what it can from the receipt.

**A used-up quantity came back.** Ann adds 3, and decreases by 2 at each of two other replicas. A checkout or an erase keeps all three, since it lacks her edit of tea. A `remove` then arrives that has seen one decrease alone, and the list shows 1.
With a set for the add and `set 5` for the remove, it showed 6: more than with no checkout (3), and more than if the tea had come (5).

**A wrong guess.** The second first passed for right, since the 1 is what the list would show with no checkout. But a checkout empties the list, what an erase saw never comes back, and an edit of tea decided the milk.

## The fix

Each kept set notes its round, and each round is a stack. And kept rows count only as far as a checkout would keep them now: the [exhausted group](../sums-and-checkouts-in-a-flow.md#checkout-and-erase) among them.
The others have *lapsed*, and the next checkout spends them. That replaces the rule by which kept sets became rivals again.

| Option for the rows that a removal has freed | Why not |
|---|---|
| Subtract what is spare of the kept increases | A decrease of the new round would take that, and seem to do nothing |
| A made-up decrease of the spare amount | It sees all kept increases, so it can push a real decrease onto a late add |
| Cut each kept increase to what is taken of it | The cuts depend on an order, and a second checkout would have to store them |
| A removed decrease goes on taking from kept increases | Fates, collection, masks and the long tally would all need a new state |
| Later decreases do not see kept increases | A sum relies on every later decrease having seen all that is sealed |
| **Judge the kept rows again** | One more flow, whose result depends on no order |

Only the last was built.

**Cost.** An item is not summed while it has a lapsed row, or kept sets of over 12 rounds. A checkout, an erase, or a `set` or `remove` that has seen those ends that.

## Long items

A long item with a kept set and another was counted from nothing at each edit, and was not charged for it. With debug assertions, 1,000 edits took 0.4 s, 2,000 took 2.7 s and 4,000 took 7.5 s. Now 10,000, on two items, take 0.2 s. Each is one run on a busy machine.
The long tally's network now has the rounds in its layers' keys, and leaves out the lapsed rows. It finds those anew only when a kept row is removed, or gains a copy while some have lapsed.

## Tests

`rounds.rs` has a story of each corner. The oracles mirror the rule, so it also has two searches that know only the API:

- No round shows more than the adds and the largest set that earlier checkouts lacked, and a twin that has all the tea shows the same milk.
- One more checkout, which lacks only adds, does not change what the receipts and the list add up to.

Without the fix both stories fail, and so do 31 and 37 of the searches' 10,000 histories. A count from nothing is now charged, so `work.rs` would notice it.
