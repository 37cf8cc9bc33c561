# Checks that are looser than on 757f6c95

Found by a model that wrote none of the changes. Nothing was run. It goes as far as df9ded79, and the worst come first.

- **Seeds wait out a known bug** (`crates/sim/src/storm/clocks.rs`, `outlast_the_ids_of_fast_devices`). After an accepted loss, a seed with wrong devices now waits until every id that was sent lies in the past, and only then demands a claim. That changes a failing test's timing, and the store is not fixed. It hides the `id_expired` of fresh ids, and any other stall that ends within that wait. **Not justified,** though `known_issue_a_fresh_id_runs` shows the bug.
- **`behind` after a plain retry** (`crates/check/src/list/refusals.rs`, `is_copy`). Any second attempt under an id now counts as a second copy, even at the same node with a sound disk. Before, it had to be at another node, or passed on. It could hide a needless doubt, which blocks reads and claims, on a list with 10 to 64 edits. **Not justified:** one sound replica makes one copy. It has since been narrowed again.
- **The simulator accepts a loss beside one harmed disk** (`crates/sim/src/demands.rs`, `doubts_despite_words` in `demands/doubts.rs`). The store's own status decides who "could take a word". If sound nodes wrongly ask for none, or report damage that they lack, every node gets `accept-loss` for all its shards, and the seed passes. That can also end a stuck repair in another shard. Nothing bounds how often. The history is still checked. **Not justified as it stands:** for a minority's harm, the guarantees name only `vouch`.
- **Stored sizes in `tombstones`** (`crates/bench/src/cast/tombstones.rs`, `crates/cli/tests/scenarios.rs`). Both limits were raised after the test had failed. Those on a claim's bytes are as they were.
  - A changed quantity may add 52,480 bytes and 9,000 for ids, where it could add 16,384. About 25 KB beyond the ids were measured, and their cause was only read. It could hide a doubling of what is never summed. **Not justified:** no promise needs these bytes, so it is a known issue.
  - `stored_vs_fresh` first takes off 18,000 bytes for ids, so a list of 12 times a fresh one's size reads as 1.00. **Justified** by the 30 days of an id, but the figure no longer means what its name says. `MAX_IDS` is 16,384 while the store keeps 1,048,576, so the scenario at its full size will probably miss its target.
  - The lists that were churned during the cut now get a claim after the heal, before they are weighed. That could hide a list which is collected only once it is used again.
- **The cap of 64 KiB on forgotten ids is gone** (`crates/lattice/tests/lattice/writers.rs`). 50,000 ids may take 200 KB, and that test does not hold the new cap of 4 MiB. It could hide growth without bound, in memory that counts towards no list's share. **Justified in part:** a writer's 30 days need the ids, but `memory_mib` needs a tested cap.
- **`afterfix-21` accepts a lasting `unknown`** (`tests/cases`), and has left the expected failures. It does so for any verb, though only the remove has a reason, and then skips the remaining resends. A node that took no resend at all before finalising would pass. The count after the heal is still exact. **Justified in part:** the wrong answer is gone, but the session is no longer rescued.
- **`libraries-19:READ=id` accepts `stale_token`** (`tests/cases`), and has left the expected failures. The first copy alone then gives the due count. The table of `clients/conformance/suite.py` now draws its given ids after the session opens, and so avoids that path. Both could hide an edit that is refused for good, and `afterfix-56` shows one that the last release took. **Justified in part:** a refusal is better than taking an unseen add, and `libraries-36` demands a way on, but `afterfix-56` is a regression.
- **Words beside one harmed disk** (`crates/sim/src/demands/doubts.rs`, `crates/model/src/harm`, about twenty stories, `order-06`, `order-07`, `field-17`, `operators-21`, and `backups.rs` and `identity.rs` in `crates/cli/tests/end_to_end`). None demands any more that such a shard goes on by itself. **Justified:** the wait prevents a second winner, and the guarantees now say so. But the simulator and the model excuse more than the store's rule: any harm that shows, beside a majority's outage. So a return to the wider wait, which was dropped for its cost, would pass them. The word is for all of a node's shards, and unbounded.
  - `operators-21` vouches whenever the shard has not ordered within 5 s, whatever the cause.
  - `all_five_rejoin_though_two_seats_are_changing_hands` and `an_heir_counts_by_the_log_of_a_tenant_that_has_left_and_then_restarted` can now pass by the word alone, without the rejoining that they are named for.
- **The benchmark's operator** (`crates/bench/src/faults/vouching.rs`) vouches for every node that is rejoining, once a spoiled node has been forgetful for 2 to 4 s. It does not ask whether a majority was down, or whether a shard has stopped. It could hide a sound node that fails to rejoin. **Wider than the guarantees.**
- **The audit's operator** (`tests/audit/cluster.py`) vouches after 15 s if harm and starts have touched three regions since the last rest, even one after another. It could hide the same. **Justified only if they overlapped.** `majority_orders` in `rules_of_service.py` still demands order from five connected regions, so it can fail during those 15 s.
- **`id_expired` after a lost turn** (`crates/sim/src/demands/losses.rs`, `may_be_of_a_lost_turn`). Once any replica of a list has a new lineage, every id from before the last `accept-loss` may get it, also one whose outcome is whole. A later `accept-loss` for another shard moves that time on. It could hide a refusal of more ids than the loss calls for. **Justified** for the ids of a lost turn, which must not run again, but wider than that.
- **The 3,000 fixed seeds** (`crates/sim/src/feature.rs`). About a quarter now draw `overload`, `upgrade` or `apps`, under which shedding is allowed or less is checked. Those ran only besides before. **Justified** by the new mixtures, but it is a trade. About 950 more seeds would make up for it.
- **`import_search.rs`** (`crates/lattice/tests/lattice`). An item that was once withheld has no upper bound for the rest of its seed, a needless doubt passes after it, and a second run behind a doubt need only leave quantities alone. It could hide a later import that counts such an item twice, or one that withholds too much. **Justified in part:** an import may name what it cannot bring, but may count nothing twice.
- **The audit's `overload`** (`tests/audit/stories.py`, `rival.py`) starves by a rival in place of signals. Share, period and rules are the same. No profile now has a flood under rapid stops, which gave late answers. **Justified** by the recorded profile, in which the signals kept one thread from ever running. A real CPU quota was not tried.
- **Carried decreases** (`crates/check/src/list/view.rs`). After a checkout whose receipt nobody got, or which may or may not have had it, a decrease may count in any part, where it was all or nothing. It could hide a miscount up to that decrease. **Justified:** a checkout carries just what the decrease has not taken, which the history does not show.
- **`scenarios/slow-node.toml`** has a tenth of the lists. It could hide a catch-up that is slow for misses of the cache. No promise bears on it, but its figures cannot be compared with earlier ones.
- **Two tests in `crates/lattice/tests/lattice/imports.rs`** give their adds ids of a client, since ids that a node made now bring a doubt. They no longer show that plain, collected edits are imported without one. **Justified** as the safe answer, at the price of more lists for an operator.
- **`callers-06:REQUEST=1`** (`tests/cases`), itself new, now leaves out Python and TypeScript, and gives Rust a link half as fast. It could hide that those two give up a slow request. **Justified in part:** a node waits only 10 s for a body over HTTP, but they could be held to a shorter one.
