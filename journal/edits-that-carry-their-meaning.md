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

[Another rule](order-of-edits.md) has since replaced floating and both of these cases.

Forgetting ids by a majority's time was also wrong: four fast clocks moved a list's watermark 23 days ahead. It now takes all the clocks.

Seven seeds that had found bugs were kept as a test. Then erasures added a draw, and gave them other histories. They are now drawn without erasures, and each has the digest of its
steps at `317cbc5c`. On that commit, five of the seven fail once the tally's bug is put back.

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

## Fewer instructions

Counted by `valgrind --tool=callgrind` on `costs 4000 8`. Each change is in its own row, but for merging.

| On a list of 12 items | Before | After | By what |
|---|---|---|---|
| Collecting | 44,400 | 33,300 | An old add is known by its first byte, and a pile of them is left alone |
| Preparing an edit | 3,460 | 2,860 | The search for its id looks for the rarest byte, and builds no searcher |
| A view | 1,580 | 1,260 | Names are copied 32 bytes at a time |
| Merging an edit | 3,950 | 3,640 | 240 by copying a row's bytes where its origins are the same. The rest by leaves that fill the allocator's sizes |
| Decoding | 14,500 | 14,600 | Nothing. It now leaves room, so the first edit does not move the list |

What is left is flat: mostly varints, and the walk to the item. A buffer of fixed size for a row's numbers gained nothing that could be counted.
A long item whose rows are all agreed now shares its merged tally, and counts nothing again. If even one row is not agreed, it still counts all that are.

Timed on one core of an idle AMD EPYC with `costs 200000`, three times each and alternately, against `6a055588`. That span also has [the new order](order-of-edits.md) and erasing.

| | Before | After |
|---|---|---|
| Accepting an edit, among 200,000 lists | 1,908 to 2,436 ns | 1,602 to 1,820 |
| Merging it | 1,013 to 1,346 | 943 to 1,189: no clear gain |
| Merging into a list that is in the processor's cache | 822 to 968 | 731 to 736 |
| A view | 448 to 498 | 478 to 514: it waits for memory |
| Encoding and decoding | 1,686 to 1,754 | 1,881 to 2,633: **worse** |
| Collecting | 4,995 to 5,654 | 3,962 to 5,531 |
| A list after eight edits | 1,306 bytes | 1,371 |
| 600,000 edits of one item: merging one | 3.6 to 3.7 µs | the same |
| Agreeing on them all | 1,153 to 1,247 ms | 40 to 41 |
| A removal that saw half; decoding | 0.5 s; 1.2 to 1.4 s | the same |
| The collections that seal; that sum | 1.6 to 1.7 s; 0.6 s | 1.8 to 1.9 s; 0.7 to 0.8 s: **worse** |

Neither loss was traced. The larger allocation of a decoded list, and the look at each summed row's place, are the likely causes.

## What still holds up a worker

A large stored list is now decoded by a job (`replica/src/object/decoding.rs`). To time that, one item took 200,000 edits during a cut, and a node with one worker was
killed and started three times. Each time the list was read while another took adds. The two builds ran at once, in the `quick` profile, on four busy cores.

| | Before | After |
|---|---|---|
| The other list's longest wait | 948 to 1,027 ms | 23 to 35 ms |
| From the start until the long list is shown | 1.7 to 1.9 s | 2.0 to 2.3 s: **worse** |

The job shares its threads with collections, so a cold list of over 256 KiB may wait for one. The store's readers were no place for it, since a node takes a long read for a stalled disk.
The simulator's lists are too small to meet it. With the threshold at 150 bytes, 1,500 seeds passed.

Three steps on an item with 600,000 edits were left on the worker. These are three alternating runs of `costs` in the `quick` profile, on a machine with four times more work than cores.

| ms | Before | After | What changed |
|---|---|---|---|
| A removal that saw half | 664, 633, 614 | 240, 222, 187 | The tally's trees are built anew from sorted runs (`long/bulk.rs`), and only the decreases that lost their increase are judged again |
| A removal that saw all | 0.3, 0.2, 0.2 | 5.1, 4.9, 4.2: **worse** | It first counts a 32nd of the rows, to learn that the bulk pays |
| Writing all into a proposal | 37, 45, 39 | 10, 6.0, 5.5 | Whole chunks are copied |
| Freeing a replaced copy | 93, 69, 87 | The same, in a job | A list that is evicted is still freed on the worker |

The first bulk version took 313 ms, of which 184 went to looking up the other copies of 37,000 repeats by their ids. One pass over all ids halved that part.
What is left is spread over passes that each miss the cache, so it cannot come near 10 ms. That needs an edit that can wait for a job, with its list's later edits behind it.
With every removal sent through the bulk path, and items long from three rows, the oracle's random histories passed.

## Two aims that the guarantees rule out

**A token of under 300 characters for an add without an id.** It names up to 24 edits that some replica may lack, which makes 473. With its own name alone it had under 100.
But then it has not seen what its replica had, and a decrease sent with it gets `token_too_old` or takes nothing, which `edits-32` forbids. That was committed and taken back.
To see those edits without naming them would let their second copies escape a removal. Once the list is quiet, the token is short.

**A much-changed item within twice a fresh list.** A token that lacks fewer than 256 of an item's edits must still take exactly what it saw, by dot or by name.
So 256 to 512 rows stay, and their ids alone are 2 to 4 KB. Only a smaller number in the guarantee would change that.
