# A heal settled every pile of edits at once, and got edits shed

Found by the benchmark, in the first ten-minute cut of `backlog-busy.toml`. A cut of 70 s did not show it.

## Cause

A leader wants an entry for each list with over 48 unagreed edits. A catch-up yields to a node's clients, but no node can put off an entry.

- A leader that was cut off kept those wishes. At the heal it proposed them all, before it learnt that it had been replaced. Its log was silent for a second, and its links were then full for up to ten.
- The true leaders settled each list as soon as they had fetched it. So much of the merge reached the followers as entries, at the leader's pace.

## Fix

A leader without a majority wishes for no such entry. While it catches up, or a peer copies the shard, it lets a list have eight times as many unagreed edits (`order/tidy.rs`).
The list's next edit or claim settles it afterwards, or the sweep does.

## Test

`a_leader_wants_no_entry_for_a_pile_while_it_is_cut_off_nor_for_a_modest_one_in_a_merge`, and

    trellis bench scenarios/backlog-busy.toml --scale 0.03 --set per_second.reads=450000

| One run each, with 1.1 million edits behind the cut | Before | After |
|---|---|---|
| Edits and reads that ended as `overloaded` after the heal | 17,057 | 0 |
| Other regions' failed claims | 0 | 0 |
| The healed region's first claim | 3.1 s | 1.0 s |
| The merge took | 48 s | 36 s |
| Most memory, of 1,024 MiB | 707 | 693 |

Both had the `quick` profile, data in memory, and nodes at 55 to 85% of their core before the heal. The generator was up to 0.9 and 0.4 s late in the merge.
The second run had no TLS, so that its metrics could be read, and it had [the fix for capped links](sudden-cap-passed-for-a-cut.md) too. Other tests shared its cores in the cut, and got 7,040 calls shed then.

## Cost

During a merge, a claim may carry up to 384 edits. A node that has no CPU to spare can still shed calls in one.
