# Whose fault were the ledger's objections?

## The problem

In [three overloaded runs at full size](whole-peak.md#the-ledgers-objections) the benchmark's ledger objected 100 times, to about eleven items. Each showed more than
a `remove` or `set` should have left. None of those lists was in the history, and an objection said nothing of its item's calls. So either the store or the ledger could be wrong.

The suspect was a path that the ledger did not know. An edit gets `stale_token` at a replica that is behind, takes that token, is shed there, and is taken
by a replica that has more. It rightly leaves what only the second had. `108d5686` stopped judging such edits, without proof that they were the cause.

## Reproducing it

Five nodes shared one core, with every list in the history.

**The library as it is gave no objection to an item**, in two runs with 3.8 million attempts under the old rule. A lasting overload uses up its budget for retries, so few calls
move. The path needs three calls of one item to move to the same node. The second run had 400 ms of added delay, and 106 refusals with `no_majority`, which we did not trace.

So we built a client in which every answer earns a retry, and a shed call gets five attempts in place of three. Half of the calls or more were edits, and the links had 150 ms of added delay.
In the last two runs west had 70% of the traffic. Lists with odd numbers were judged by the rule before `108d5686`, and the others by today's.

| Run | Attempts | Items objected to: old rule | Today's rule | `trellis check` |
|---|---|---|---|---|
| 40 s | 1,362,206 | 1 | 0 | clean |
| 90 s | 2,468,482 | 9 | 0 | clean |
| 120 s, with a region paused for 2 s in every 6 | 1,842,152 | 19 | 0 | clean |

**All 29 items had an edit that took the suspected path**, and the objections had the same forms as those at full size. For example:

    24.796 s  add 3       taken at central
    25.544 s  change +4   taken at central, from another shopper
    25.992 s  remove      taken at central, from a third, with a fresh token from west
    the end               4 are left

West had the add and not yet the change. The remove saw what west had, so 4 is right.

That shows the flaw to be real, and shows no other cause. The calls of the eleven items themselves were never recorded, so for those it remains an inference.

## The rule now

| An edit that | The old rule held it to | `108d5686` | Now |
|---|---|---|---|
| was refreshed at one replica and taken at another | what the second had: wrong | neither | what the first had |
| was refreshed, and then in doubt | neither | neither | what the first had |
| follows its session's *repeated* claim | what that claim saw: wrong | the same | only what the session had seen otherwise |

The last row is a second flaw, found by reading. The answer to a repeated ordered operation adds nothing to what a session's edits have seen, so that
[a replay cannot widen a remove](bugs/replay-widened-a-remove.md). None of the 29 needed it.

## Explaining the next one

| Option | |
|---|---|
| Record the hottest lists | One of the eleven was on list 155,475. A history of everything took 240 bytes an attempt, and here made the generator the limit |
| Keep each item's calls in its ledger | Tens of millions of items, and a removed one is dropped just when it matters |
| **A ring of writes for each thread, chained by list** | Chosen: one sequential write for each, and a fixed size |

Only an item's first objection is kept as an example. Before, one item took 19 of the 20 places.
