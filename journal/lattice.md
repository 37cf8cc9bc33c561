# How a list is held

The table and the tall items are as described here. The three stretches of dots, and removing by leaving out, have given way
to named rows: see [edit-names](edit-names.md).

## The problem

At peak, five regions together apply 1.5 million edits a second, write 900,000 views and take 100,000 steps, on two
million cached lists each. That should cost about three cores. Lists are small (median 12 items, mean 25) and are met
in no order, so nearly every operation starts with cache misses. Yet a list of 25,000 items, or an item changed 50,000
times, must cost about what a small one does. And each list is two states, `agreed` and `merged`.

All figures are from `cargo run --release -p trellis-lattice --example costs`, on one core of a virtual AMD EPYC that
other work was sharing. Runs differ by 20% and sometimes more: trust the ratios.

## The choice

**One copy of the dots.** Whatever removes a dot has seen the earlier dots of its origin, and agreement goes in each
origin's order too. So an origin's dots of one item are three stretches (dropped, agreed, fresh), and two bits a dot
hold both states. See `bag/pile.rs`.

**Flat bytes, the same in memory and on disk.** An item is one row: its name, its quantity, its dots. With a 20-byte
name and one dot that is 35 bytes, of which 8 are the edit's id. A list is one allocation, and a second if it has claims.
Encoding is a copy. A view copies names and stored quantities, and adds nothing up.

**A stamped tree above 8 KiB.** A delta removes by leaving out, so a join must find its own dots within the delta's span.
Each subtree carries a version vector that covers the edits behind its rows, and a join skips those that the delta's
base covers. The same walk finds what is unagreed.

**Tall items beside the table.** Above 32 dots an item is kept unpacked, with running sums and a table of ids.

## Options

Small lists, 500,000 of them (scaled), picked at random:

| Layout | Bytes a list | View, ns | Edit, ns |
|---|---|---|---|
| a sketch with `BTreeMap<String, Vec<dot>>`, one state only | 3,840 resident | 1,814 | |
| flat up to 2 KiB | 1,322 | 1,280 | 1,205 |
| **flat up to 8 KiB** | 1,186 | 949 | 1,057 |

One warm list. Each turn makes an edit, and agrees a delta that is two turns old. In ns:

| List | Layout | prepare + apply | unagreed | agree | claim |
|---|---|---|---|---|---|
| 12 items | flat | 292 | 384 | 861 | 186 |
| 100 items | flat | 447 | 1,395 | 1,706 | 336 |
| 25,000 items | flat | 47,711 | 397,170 | 337,748 | 44,461 |
| | leaves of 512 bytes, 16 children | 594 | 1,095 | 2,094 | 255 |
| | **leaves of 256 bytes, 8 children** | 671 | 952 | 1,941 | 279 |
| an item of 50,000 dots | tall | 523 | 294 | 781 | 187 |

The two trees are within the noise of each other. The large list costs 1.5 to 2.5 times the small one.
The dearest lists are those just under the 8 KiB limit, about 230 items. That buys fewer misses for the common ones.

Two million lists, picked at random, where most of the time is the wait for memory. In ns:

| | One by one | With huge pages | Prefetched, 16 at a time |
|---|---|---|---|
| prepare + apply | 1,436 | 1,032 | 675 |
| view | 1,313 | 844 | 587 |
| unagreed + agree + claim | 2,849 | 2,395 | 1,418 |
| encode | 955 | 537 | 474 |
| encode + decode | 2,014 | 1,656 | 1,311 |
| cores for the peak, worked out from the first three | 3.6 | 2.5 | 1.7 |

Hence `Object::prefetch`: a caller with a batch in hand should touch every object, then prefetch every one, then work.

## What failed

- **Stamping every row that a join wrote with all the unagreed edits.** A stale delta names rows again, which kept their
  leaves looking new. On 25,000 items `unagreed` took 2,256 ns and `agree` 3,350. Stamping with only the edits that are
  news to the receiver brought them to 1,098 and 2,176.
- **Walking a cold leaf.** A row's place depends on the row before, so the misses came one after another.
  A leaf is now touched once a cache line before it is walked.

## What it still costs

- Decoding checks every row, at about 35 ns an item. It is no plain copy.
- Dots name their origin by its place in the version vector. The first edit from a new origin may move those places,
  and then the list is packed again, once.
- Origins are never forgotten here: each costs a list that it edited about 12 bytes.
- Removing or folding a tall item takes time in proportion to its dots, once.
- A fold forgets ids. A twin that is not yet agreed when its partner is folded counts a second time, so a fold must wait
  until whatever was concurrent with its dots is agreed.

The list is of this first design. Origins [are now retired](collection.md), and edits [have names](edit-names.md).

## How we know that it is right

`tests/lattice` runs replicas under loss, stale deltas, roaming sessions, retries, old disks and reckless folds. After
every move it checks the laws for each type, and lists against an oracle that knows only sets of edits. 10,000 cases of
each property passed. Eight mistakes planted by hand, in folds, stamps, early removals, spans and twins, each failed it.
