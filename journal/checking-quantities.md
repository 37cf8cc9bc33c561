# Checking decreases and repeats from outside

*5 January 2027*

**The problem.** The checker and the benchmark's ledger had been taught what the store did, not what it should do. An increase was
allowed to clear decreases, each copy of a repeated edit could be bought by itself, and a replaced node's last five seconds were
excused. The workload never hid an item, so the worst case never came up. Five short histories, recorded from real processes of
`3d5162d`, show what that cost:

| History | The store showed | The checker then | Now |
|---|---|---|---|
| milk 5; change -1 ‖ (remove; add 1) | no milk | passed | `edits_survive` |
| add 5 ‖ (change -3; change +7) | 12 | passed | `edits_survive` |
| milk 1; change -1 ‖ change -1; after both, add 1 | no milk | passed | `edits_survive` |
| add eggs; checkout; the add again at a node that is cut off | eggs | passed | `edits_count_once` |
| a claim wins; a node that is cut off is asked for its id | `not_found` | passed | `errors_justified` |

Dropping the tolerance is not enough. A decrease now dies with what it decreased, so its worth depends on what its replica had seen,
and no answer says that.

**The options.** Only the last was built.

- *Search for a causal order that explains each answer.* It is exact, but the orders of one item's edits grow exponentially, and
  every read would need one.
- *Have nodes put what an edit saw into its answer.* The checker would then take the store's word for the very thing in question.
- *Keep two bounds, and apply each rule with the one that demands less.* An edit surely saw its session's past, its replica's
  acknowledged edits and its writer's lower numbers. It may have seen what was sent before it was answered, unless a cut lay between.

The search for a quantity first chooses the increases. That gives each decrease a least and a most that it can still take, and a
second search chooses among those. Where no increase is gone the two are equal, and the check is as exact as before.

"Changes add up if any causal order stays at or above zero" needs no search either. Let every increase wait for all the decreases
that it may have seen. If even that order stays at or above zero, the true one can.

**How it was tested.** The reference store works each quantity out afresh from what every copy saw. Where the guarantees leave a
range, a seed makes it show the lowest, the plain sum or the highest, so that a checker which favours one would raise false alarms.
These mistakes were planted in it. Each ran for 60 seeds of 300 attempts:

| Mistake | Caught in |
|---|---|
| An increase clears what it finds at or below zero | 39 |
| A decrease outlives what it decreased | 17 |
| Decreases swallow an increase that came after them | 19 |
| A repeat outlives the removal or purchase of its first copy | 32 |
| `only_seen` is ignored | 18 |
| A remove leaves its writer's lower numbers | 16 |
| A remove takes its writer's higher numbers | **0** |
| An empty disk shows an empty list | **0** |

The workload hardly ever sets the last two up, so stories pin those rules instead.

**Wrong guesses.** Each was a false alarm, the first three at about one seed in a few thousand of the reference store.

- *"May have seen" is transitive.* Not across a cut: a token carries a decrease over it, to an edit that others there then see.
- *Edits are seen in the order of time.* A held-back edit sees a decrease, its writer's higher numbers follow it, and so they
  follow a decrease that was sent long after them.
- *What a session knows to be gone is gone for its decrease.* Not if the `set` that took it was lost with its disk.
- *Once every region has shown a list, no node may show it empty.* A node that was cut off before the list began, and was replaced
  meanwhile, rightly does. The rule now goes by nodes.
- *A node that the map names is a replica.* A new tenant passes requests on until the others know of it, and an old one may hear
  that it is deposed before it gets the map. Either says `no_replica` in the simulator, where nothing is passed on.

**The ledger** needed less. Each of its items has one call at a time and never goes below zero, so its changes simply add up. Only a
decrease that may have missed a `set` is left unjudged. It also used to give up on a whole region for good at the first bad disk.
It now does so only for lists that were written before that disk was refilled.

**What is left.** In a region where a spare has joined, the benchmark cannot say which replica answered. Any bad disk then excuses
that region's edits, until an ordered operation has seen them. And damage excuses every edit that is not known to have spread, not only those in the
damaged bytes.
