# Counting by one rule

## The problem

Every replica decides a claim by its own count, so [a count that depends on the order of arrival](bugs/a-batch-forked-a-list.md) makes two winners. Short items and long ones had separate code for places, and the long one's [took up to minutes](bugs/a-few-batches-hung-every-node.md).
Old and new nodes also have to decide alike during an upgrade.

## Places

An edit goes at the lowest of its copies' places and of the ceilings on it. Every ring has an add that goes one above a decrease, so a ring ends at zero, and just one assignment of places meets the rule.
Any method that ends there gives the same count, so the method could change without a new format.

| Option | |
|---|---|
| Relax in rounds, as before | A ring sinks by one place a round. 500 rows took over 38 s |
| Visit by falling place, each row once | Right for one new hold. Not for many at once, or for rows that rise from zero. Not built |
| Settle all that an edit can reach | A session that names its last edit would pay for its whole chain each time. Not built |
| **Settle a region in topological order, and double it while it disturbs others** | Chosen. A usual edit reads its own rows and those that it names. A ring of 100,000 rows takes 0.5 s |

A short item is a region that has every row.

## The copies that are stored out of order

| Option | |
|---|---|
| Always put them in order when counting | Old nodes do not, in an item where nothing holds. They would decide a claim otherwise than new ones |
| Make long items follow the short rule, which orders them if any row holds | A function of the rows, but a collection changes it, and old nodes with one origin's edits agree on the other result |
| A flag in each list that chooses the rule | Two rules for good, and a change of the stored list |
| **Make no more of them, count them as before, and rewrite them in an entry** | Chosen. One rule, and the old fault ends with finalising |

The price is that such a list can still fork before the cluster is finalised, as it could on the old build.

## Letting the log fix each verdict

That would keep the next miscount from making two winners. We did not build it.

| Option | Why not |
|---|---|
| The leader writes the verdict | It proposes before earlier entries are decided. A tentative checkout may yet be withdrawn, and it has not merged the edits that an offer brings |
| It writes the quantity, valid only for one version vector and round | Sound, but void in just those cases, which are common: a claim often follows its own add. And a leader's miscount would bind the majority, where today it is outvoted |
| The coordinator answers only once a majority has confirmed its verdict | Sound and whole. It adds a round trip between regions to every claim, which doubles the wait that matters most |
| Entries carry a digest of the last turn's claims | It finds a fork at the next claim, by when both winners may have been told |

So the defence is the test: any order of delivery, a reload, a twin that never collects and a twin whose items are long must all agree. The background comparison stays as the net, and now names the list.
