# Edits that carry their meaning

## The problem

In [the first lattice](lattice.md), a removal or decrease took whatever its *replica* had seen. Two copies of one request, accepted in two regions,
therefore meant different things. [Names](edit-names.md), [rules for late copies](late-copies-and-gaps.md) and send times each mended one case and
opened another. Most of the wrong quantities among the known issues came from there.

## The options

More rules for copies had been tried for two releases. Ordering removals through Raft would end edits behind a cut. What is left is to fix an
edit's meaning in its *request*: it takes what its token saw and what `after` names, and nothing else. All copies then agree, and an item is a
function of its set of rows (`lattice/src/items/count.rs`). The price is `stale_token`, where a replica has more than the token and that would change the result.

That changes stored state and tokens, so it came with format 4 and [a migration](migration.md).

## What the search found

`crates/lattice/tests` has an oracle that restates the rule over requests, and a world of replicas with repeats, old disks and collections.
It runs every small history and random long ones. The first four bugs are its finds or the simulator's, and the last is the audit's.

| Bug | Now |
|---|---|
| A counter's single negative row was summed away | It stays |
| A decrease that named an add which its replica lacked was placed below that add, and took nothing for good | It *floats*: its place rises when the add arrives |
| A removal was collected before an id that it named had come | It waits for what it names |
| A long item's tally took a sum's rows for an edit's, so replicas differed | It tells them apart. Only long runs of random histories showed it |
| A decrease missed its own session's add, at a replica that had only the add's other copy | It takes from any copy that it names |

The oracle had the last bug too, since it copied the rule for places. A checker that was written from the promises alone saw it in 6 of 26 runs.

Two more were about places too. A resent add kept its first, low place, below its session's earlier decrease, which had met a higher copy of another add.
It now also goes above what its `after` names. And a restarted replica took an add without the old decrease that `after` named, and placed it below that.
It cannot know that place, so it now takes one from its clock, far above all that were counted. If the decrease's replica had done the same by a faster clock, the add can still sort below it.

Forgetting ids by a majority's time was also wrong: four fast clocks moved a list's watermark 23 days ahead. It now takes all the clocks.

## Costs

On a busy machine, with `cargo run --release -p trellis-lattice --example costs`:

| | |
|---|---|
| Merging an edit; into a long item | 2.9 µs; 14 µs |
| An item at rest | 40 bytes, against 35 |
| A list at rest; after eight more edits | 976; 1,282 bytes |
| On an item with 600,000 edits: a removal that saw half | 1.1 s |
| Agreeing on, decoding or collecting that item | 2 to 4.6 s |

The aim for the last two was 10 ms, and for the crate under 5,000 lines. It has 6,800. So the jobs that merge and collect a backlog on another thread are still needed.
