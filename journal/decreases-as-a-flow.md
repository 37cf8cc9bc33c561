# Counting decreases as a maximum flow

## The problem

Four known wrong answers had one cause. A quantity was a replay of an item's edits in one order, which stopped at zero. Nobody knows
the true order across a cut, so each edit guessed a *place*. A decrease could then take an add that it never saw.

| Wrong answer | The guess |
|---|---|
| [The repeat of a decrease took too little](bugs/jumps-overtook-a-repeat.md) | The repeat goes above its first copy by the clock |
| [An add at an empty disk vanished](bugs/old-decrease-took-an-add-at-an-empty-disk.md) | The add goes above earlier decreases by the clock |
| [A prepared decrease took a later queued add](bugs/decrease-took-an-add-across-the-outbox.md) | An add is safe only if it names every earlier decrease, and no store has those names |
| [A second checkout lost a part of a decrease](bugs/partly-displaced-decrease-was-spent.md) | A loan lends all of a sight or none, where a part is due |

Each had been patched: jumps to the clock, holds, loans, spared rows. Each patch left a rarer case.

## The rule

Standing adds are *lots*. A decrease may take from the lots that any of its copies covers. The quantity is the lots' total, less
the most that the decreases can take together. Concurrent sets are layers: each adds its excess over the next smaller, and whoever has seen
a set has seen the layers up to it. The value of a maximum flow is unique, so no order of arrival can fork a claim.

| Option | Why not |
|---|---|
| Another special case for each bug | The entries above list nine more. None closed its bug |
| A session and a sequence number in each edit | A token can be copied, so two holders would share a sequence. The flow needs only sight |
| One queue for a session and its outbox | It rewrites three libraries, and closes one of the four |
| A new lattice | About 8,000 lines. Rows, ids, dots and tokens were not at fault |

**One thing gets worse.** A decrease that is repeated under a newer token, where its first copy is unknown, sees what that token covers.
The replay's holds often forgave that. Letting only one copy speak would not do: no replica can tell which was first.

## Two rules at once

No quantity may change at finalising, and nodes learn of a format at different moments. So the rows choose the rule (`items/rule.rs`).
Format 6 flags its decreases and seals, and an item is replayed while an unflagged one counts.

- A row's first byte was full. A flagged decrease stores `1 - amount`, which is above zero. That costs no byte, and an old build refuses it.
- "While one *stands*" would have been simpler than "while one *counts*". But a collection drops idle decreases, and would then change a quantity.
- A new sum, or a group that a checkout has kept, pins the flow. An old decrease that comes later has a sight, so the flow can count it. The replay could not count those rows.
- Flagged decreases still get places and holds, since any item may turn out to have an old decrease elsewhere.
- Converting old sums was not tried. They have lost what their decreases saw. So a busy item keeps the replay until it is set, removed or checked out.

## Short items

Each decrease takes in turn, newest lot first, with no allocation. That is a maximum unless one falls short while a lot in some
decrease's sight has something left. Only then, or with layers or second copies, is a network built. Debug builds compare the two.

| Counting an item of | Replay | Flow |
|---|---|---|
| Three adds | 297 ns | 297 ns |
| Two adds and a decrease | 342 ns | 359 ns |
| Three adds and two decreases | 494 ns | 574 ns |

These are the best of 300 runs of a view of `agreed`, in the profile `quick`, on a busy machine. Most edits need no count at all (`Pile::summary_after`).

## Long items

**First try: count anew at each edit.** Four of the seven tests of work timed out.

**Second try: keep a plain network, and count anew after a removal or a second copy.** By itself it took 0.4 to 2.2 µs an edit, in twelve mixes of 600,000.
But a tally is cloned for each trial and each claim, and a plain network is copied whole. And 5,000 decreases that came before their adds
took 7 s if counted after each add, against 4 ms if counted once. Second copies are commonest just when a node fails.

**What is built** (`items/long/network.rs`) uses the tally's trees, whose clones share their nodes, and follows every change.

- It stores no sights. It reads them from the rows when a search needs one.
- A search that fails marks all it met as exhausted, so an item that keeps selling out is searched once.
- Exhausted takers *watch* the dots and names that have not come. Such an add goes straight to one that lacks something.
- A second copy of an add is a lot, and a taker of as much that sees just the copies. So no lot has two keys.
- Only a removal of many rows, and a collection, count anew.

| 100,000 changes from five origins, 75 late | Replay: merge; bytes a row | Flow: merge; bytes a row | Flow: dearest edit |
|---|---|---|---|
| 60% adds | 3.9 µs; 146 | 9.3 µs; 251 | 0.09 ms |
| 50% adds | 6.0 µs; 153 | 9.9 µs; 285 | 33 ms, when the item first sells out |
| 40% adds | 4.3 µs; 159 | 8.6 µs; 282 | 0.3 ms |

That is one run each, as above, and the last column is what the edit was charged. The tally still keeps the replay's places beside the flow,
so that an old decrease can come at any time. That is about half of the cost, and can go with the old rule.

**Four mistakes.** When a set went, only its own layer was made anew. But whoever saw only that set then loses sight of the layers below it.
The comparison with a count from nothing found that within 100 histories. And rows that only moved to another place were handed to the flow, so a ring of holds had it counted anew.
A waiting decrease was handed the later add of its own batch, if an erase had left only the decrease of the first copy. `anything.rs` found that.
And a name was watched only until its first row had come, though a reused id has two adds. The test of damaged bytes found that.

**Still dear.** A set, a shadow or a retired origin's add ends all exhaustion, and the group is searched again. So does a removal that frees an exhausted lot. The list is charged for that work.

## Tests

`tests/lattice/rules.rs` has the mixed items and the long histories. `work.rs` runs under both rules.
