# Checking histories from outside

## The problem

`trellis check` sees only requests and answers. Ordered operations are easy to judge, since each
outcome names its position. Edits are not: a quantity does not say which edits it sums, tokens are
opaque, and what a replica had received when it took a remove cannot be seen at all. The checker
must never cry wolf, and must get through 100 million operations.

## The options

Only the last was built, so only it has numbers.

- **Search for an execution that explains the whole history.** Exact, and exponential in the number
  of concurrent edits, which a ten-minute cut makes millions.
- **Bounds only.** Linear, but one lost edit hides inside the bounds whenever another is in flight.
- **Solve each quantity by itself, and carry what it proves along tokens and positions.** For one
  answer an edit is certain, gone or in doubt. A small subset-sum search over those in doubt
  explains the quantity, and falls back to bounds after 4,096 steps. With large random amounts the
  explanation is nearly always unique, and sessions need not agree on who uses which amount.

Porcupine judges the order against real time. It is given the positions rather than left to search
for an order, and 256 operations at a time, because its memory grows with the square of the length.

## What it achieves

Against a reference store with delays, losses, retries, cuts, lost disks and uncertain clocks
(`crates/check/tests/model`), 400,000 seeds of 310 attempts raised no alarm. Each of 20 planted
mistakes was caught: 19 of them in at least 47 of 60 such runs, and a remove that takes edits it
has not seen in 17, since that shows only across a noted cut.

`cargo bench -p trellis-check -- 100`, one run, on 12 threads of a busy 32-core machine. The
histories are the reference store's.

| History | Attempts | Time |
|---|---|---|
| 1,000 small ones, one thread | 310,000 | 0.75 s |
| One list with 30 sessions, one thread | 200,005 | 12.8 s |
| 4.2 GB of compressed files | 101,000,000 | 116 s |

The process peaked at 1.4 GB. The time for one list grows with its answers times its edits in doubt
or in view, so a single item with tens of thousands of live changes would be slow.

## What failed

The first rule for removes was that one always takes what its replica had acknowledged. Five of
160,000 seeds broke it with a correct store. A second remove that finds the item already gone has
nothing to say, so if the first is lost with its disk, the item comes back. The rule now holds only
when whatever may have come first is itself sure to survive.
