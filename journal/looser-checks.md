# Checks that are looser than on 757f6c95

Found by a model that wrote none of the changes. It ran nothing, and went as far as df9ded79. Whoever has narrowed a check since has rewritten its entry.

- **Seeds waited out a known bug** (`outlast_the_ids_of_fast_devices`). After an accepted loss, a seed with wrong devices waited until every id that was sent lay in the past. **Taken back:** the store is fixed, and the wait is gone.
- **`behind` after a plain retry** (`crates/check/src/list/refusals.rs`, `is_copy`). Any second attempt under an id now counts as a second copy, even at the same node with a sound disk. Before, it had to be at another node, or passed on. It could hide a needless doubt, which blocks reads and claims, on a list with 10 to 64 edits. **Not justified:** one sound replica makes one copy. It has since been narrowed again.
- **The simulator accepts a loss if words are not enough** (`doubts_despite_words` in `crates/sim/src/demands/doubts.rs`). That took only one harmed disk, and [hid a bug](bug-unfilled-founder-refused-a-word.md). It now takes harm that the world has done to a majority of the shard's nodes, and no other shard may be stuck without a cause. **Justified,** but harm is known by node and not by shard, so it passes over [a known issue](seeds-that-did-not-settle.md#91030698-on-0a842926-open).
- **Stored sizes in `tombstones`** (`crates/bench/src/cast/tombstones.rs`, `crates/cli/tests/scenarios.rs`). Both limits were raised after the test had failed. Those on a claim's bytes are as they were.
  - A changed quantity may add 52,480 bytes and 9,000 for ids, where it could add 16,384. About 25 KB beyond the ids were measured, and their cause was only read. It could hide a doubling of what is never summed. **Taken back in part:** [some of the bytes are gone](bug-decreases-kept-summed-spans.md), and the limit is 36,864 beside the ids. The rest is a known issue.
  - `stored_vs_fresh` first takes off 18,000 bytes for ids, so a list of 12 times a fresh one's size reads as 1.00. **Justified** by the 30 days of an id, but the figure no longer means what its name says.
  - The lists that were churned during the cut now get a claim after the heal, before they are weighed. That could hide a list which is collected only once it is used again.
- **The cap of 64 KiB on forgotten ids is gone** (`crates/lattice/tests/lattice/writers.rs`). 50,000 ids may take 200 KB, and that test does not hold the new cap of 4 MiB. It could hide growth without bound, in memory that counts towards no list's share. **Justified in part:** a writer's 30 days need the ids, and `any_number_of_ids_takes_at_most` now holds the cap.
- **`afterfix-21` accepts a lasting `unknown` for its remove** (`tests/cases`), and has left the expected failures. Every add must now be taken, and the count after the heal is exact. **Justified:** a token of format 4 cannot tell what the remove had seen.
- **`libraries-19:READ=id` accepts `stale_token`** (`tests/cases`), and has left the expected failures. The first copy alone then gives the due count. The table of `clients/conformance/suite.py` now draws its given ids after the session opens, and so avoids that path. Both could hide an edit that is refused for good, and `afterfix-56` shows one that the last release took. **Justified in part:** a refusal is better than taking an unseen add, and `libraries-36` demands a way on, but `afterfix-56` is a regression.
- **Words beside one harmed disk** (`crates/sim/src/demands/doubts.rs`, `crates/model/src/harm`, about twenty stories, `order-06`, `order-07`, `field-17`, and `backups.rs` and `identity.rs` in `crates/cli/tests/end_to_end`). None demands any more that such a shard goes on by itself. **Justified:** the wait prevents a second winner, and the guarantees now say so. The simulator and the model now excuse only harm that may hide an entry, and the model catches the wider wait as `wait-beside-any-hole`. The simulator still takes a replica's own account of how far its lost log may have gone. It gives one word for each outage, and none that would rescue another shard.
  - `operators-21` now puts a note behind its hole, and gives no word.
  - `an_heir_counts_by_the_log_of_a_tenant_that_has_left_and_then_restarted` now has no harm and no word. `all_five_rejoin_though_two_seats_are_changing_hands` needs a destroyed disk, so it accepts that loss. It fails again if its fix is taken out.
- **The benchmark's operator** (`crates/bench/src/faults/vouching.rs`) vouches for every node that is rejoining, once a spoiled node has been forgetful for 2 to 4 s. It does not ask whether a majority was down, or whether a shard has stopped. It could hide a sound node that fails to rejoin. **Wider than the guarantees.**
- **The audit's operator** (`tests/audit/cluster.py`) vouches after 15 s if a harmed disk was among three regions that were down or may have been rejoining at once. Each sound disk gets one word. `majority_orders` allows that wait: without that, one run of `power_disks` had 1,014 false alarms. **Justified,** but from outside it cannot tell which harm may hide an entry.
- **`id_expired` after a lost turn** (`crates/sim/src/demands/losses.rs`, `may_be_of_a_lost_turn`). An id may get it if it was dated or sent before the `accept-loss` that began its list's lineage, and no replica has stored its outcome. **Justified:** such an id must not run again.
- **Unknown holders** (the same file, `allow_unknown_holders`). The empty name may hold the items of any such claim to which no answer stands. It could hide a needless reservation, also for a claim that was refused. **Justified** for a claim that may have won.
- **`behind` for a claim or release that shows its list** (`crates/check/src/list/refusals.rs`). A doubt about any item now explains it, as it does for a read. **Justified:** the list could show a removed add.
- **The 3,000 fixed seeds** (`crates/sim/src/feature.rs`). About a quarter now draw `overload`, `upgrade` or `apps`, under which shedding is allowed or less is checked. Those ran only besides before. **Justified** by the new mixtures, but it is a trade. About 950 more seeds would make up for it.
- **`import_search.rs`** (`crates/lattice/tests/lattice`). An item that was once withheld has no upper bound for the rest of its seed, a needless doubt passes after it, and a second run behind a doubt need only leave quantities alone. It could hide a later import that counts such an item twice, or one that withholds too much. Its odd histories, which are new, may all end in a needless doubt. **Justified in part:** an import may name what it cannot bring, but may count nothing twice.
- **The audit's `overload`** (`tests/audit/stories.py`, `rival.py`) starves by a rival in place of signals. Share, period and rules are the same. No profile now has a flood under rapid stops, which gave late answers. **Justified** by the recorded profile, in which the signals kept one thread from ever running. A real CPU quota was not tried.
- **Carried decreases** (`crates/check/src/list/view.rs`). After a checkout whose receipt nobody got, or which may or may not have had it, a decrease may count in any part, where it was all or nothing. It could hide a miscount up to that decrease. **Justified:** a checkout carries just what the decrease has not taken, which the history does not show.
- **`scenarios/slow-node.toml`** has a tenth of the lists. It could hide a catch-up that is slow for misses of the cache. No promise bears on it, but its figures cannot be compared with earlier ones.
- **Two tests in `crates/lattice/tests/lattice/imports.rs`** give their adds ids of a client, since ids that a node made now bring a doubt. They no longer show that plain, collected edits are imported without one. **Justified** as the safe answer, at the price of more lists for an operator.
- **`callers-06:REQUEST=1`** (`tests/cases`), itself new, now leaves out Python and TypeScript, and gives Rust a link half as fast. It could hide that those two give up a slow request. **Justified in part:** a node waits only 10 s for a body over HTTP, but they could be held to a shorter one.
