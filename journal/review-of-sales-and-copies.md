# A second reader on `keep`, `expect`, two copies, withdrawals and loads

The reader wrote none of `2730fdea`, `dac22b1d`, `31f77e56` or `41e55960`, and held them to `docs/api.md` and `docs/security.md`.
No run showed a second winner, a lost or doubled edit, or a wrong answer.

The runs used `trellis demo --nodes-per-region 2` on a busy machine, built at about `8669f68c`. The second run under faults used `b05fca8b`.
The last two rows used a cluster of three and a lone node.

| Promise | What was tried | What came back |
|---|---|---|
| One holder, and no claim ends early | Two runs of 90 s. Three rivals on each of ten seats claimed for a second, and kept the claim close to its end. Regions were killed, paused or cut off in turn, and one call in five was repeated at a random node | 901 claims won, 759 `kept`, 890 `not_held`. Replayed by position, every verdict followed from the ones before, and every repeat had its first outcome |
| `expect` buys only that | In the same runs, two buyers and two adders on each of six lists. By hand, a shopper behind a cut | 1,725 won, each with just what it expected. None of 559 `changed` showed the expected items at its own position. Receipts and lists summed to the adds |
| An exact take is whole or nothing | In the same runs, 1,770 takes | Each was, and the counters summed to their additions |
| An id names one request | Repeats with another `for_s`, `expect` or `exact`, or as a claim | `id_reused`. `item` and `items` of one are the same keep |
| A `brief` answer adds nothing unseen | A `remove` with `only_seen` under the token of a `changed`, and of a `kept` | The item stayed |
| `copies: 2` means synced | Every `fsync` and `fdatasync` outside one region was held up. Fresh edits and repeats, on old and new lists and on counters | All 160 said 1, within about a second. Afterwards every repeat said 2, and each list had its edit once |
| It outlives its disk | Twice, a region was cut off under load, killed and wiped | All 2,208 edits with 2 survived. 1,955 of the 1,988 with 1 were gone, so the test could see a loss |
| A load counts nothing twice | 1,500 lists, stopped four times in three regions, once behind a cut, and then finished with a node down. A list of 50,000 items, loaded twice | Every list was as in the file |
| Format 6 comes first | The folders of `tests/fixtures/format-5`, before and after `trellis finalise` | `keep`, `expect`, `exact` and `copies: 2` were `invalid`, and then worked. A load worked both times |
| A withdrawn credential gets nothing more | Watches of one list and of many, over HTTP and gRPC, a waiting feed, a pipeline and a kept connection, while the list changed | None showed the change. Watches of a quiet list ended within 30 s |

## What it found

An export can hold what a load refuses: two adds of 1,000,000,000 make a quantity that no `set` may have. The load stops and names the line, and the manual now says so.
Sending the rest as adds would be wrong, since two runs that do not see each other would count those twice.

## What it did not try

- A node of the last release beside new ones, an accepted loss, or a shard's move while an edit waits for its copy.
- The Python and TypeScript libraries, which were only read.
- A backup that is under way when its credential is withdrawn.

The runs were throwaway scripts. No test in the repository holds up a second region's sync, or checks that a withdrawn watch shows nothing before it ends.
