# A vouched life outlived its disk

## How it showed

Central restarted twice while only the leader could hear it, got a true word, and acknowledged an entry. It was then rolled back to a snapshot,
and rejoined through the other three regions. The leader reached one of those and committed the entry, while the rest gave the item a second winner. Only one disk was ever old.

## Cause

A new life ends the acknowledgements of the one before by having a higher number, which it learns from its peers. A life that rejoins through three of them is known to enough.
One that an operator vouched for could be known to the leader alone. The next life then took a lower number, and whoever met both kept the dead one.

## Fix

A life that rejoins on a word goes on asking its peers. It takes no message of Raft, holds no offer and answers no recall until a majority, itself included, has heard of it (`may_promise` in `life/vouch.rs`).
Any three peers of a later life then include one that knows of it.

## Test

`two_true_words_and_then_an_old_disk_cost_no_outcome` and the story after it in `crates/sim/tests/rules/restarting.rs`. The rejoin model has the rule, and the mistake `PromiseWhileLittleKnown`.

## Cost

A node that was vouched for with no majority in reach shows as unsettled, and takes part one round trip after a majority is back (not measured). Nothing could be decided before that anyway.
