# Checks that are looser than on 757f6c95

Found by two models that wrote none of the changes, and ran nothing. The first went as far as df9ded79. The second read from eae3ed30 to f1fb351a, and checked the entries that the authors had rewritten meanwhile.

- **Seeds waited out a known bug** (`outlast_the_ids_of_fast_devices`). After an accepted loss, a seed with wrong devices waited until every id that was sent lay in the past. **Taken back:** the store is fixed, and the wait is gone.
- **`behind` after a plain retry** (`crates/check/src/list/refusals.rs`, `is_copy`). Any second attempt under an id now counts as a second copy, even at the same node with a sound disk. Before, it had to be at another node, or passed on. It could hide a needless doubt, which blocks reads and claims, on a list with 10 to 64 edits. **Not justified:** one sound replica makes one copy. It has since been narrowed again.
- **The simulator accepts a loss if words are not enough** (`doubts_despite_words` in `crates/sim/src/demands/doubts.rs`). That took only one harmed disk, and [hid a bug](bug-unfilled-founder-refused-a-word.md). It now takes harm that the world has done to a majority of the shard's nodes, and no other shard may be stuck without a cause. **Justified:** the guarantees allow it for a majority's harm. Rot at first counted for all of a node's shards, which passed over [seed 91030698](seeds-that-did-not-settle.md). It now counts only for the shard whose file it hit. A hole in a log still counts for all, since they share that file.
- **Stored sizes in `tombstones`** (`crates/bench/src/cast/tombstones.rs`, `crates/cli/tests/scenarios.rs`). Both limits were raised after the test had failed. Those on a claim's bytes are as they were.
  - A changed quantity was allowed 52,480 bytes and 9,000 for ids, where it could add 16,384. About 25 KB beyond the ids were measured, and their cause was only read. It could hide a doubling of what is never summed. **Taken back in part:** [some of the bytes are gone](bug-decreases-kept-summed-spans.md), and the limit is 36,864 beside the ids. That is **still not justified:** [the scenario's target](../docs/scenarios.md) is 16 KiB, and `known_issue_512_unsummed_changes` takes 28,419 bytes, so 8 KB more could pass unseen.
  - `stored_vs_fresh` first takes off 18,000 bytes for ids, so a list of 12 times a fresh one's size reads as 1.00. At the scenario's full size it now takes off 300,000, where it took 49,152. **Justified** by the 30 days of an id, but the figure no longer means what its name says.
  - The lists that were churned during the cut now get a claim after the heal, before they are weighed. That could hide a list which is collected only once it is used again.
- **The cap of 64 KiB on forgotten ids is gone** (`crates/lattice/tests/lattice/writers.rs`). 50,000 ids may take 200 KB, and that test does not hold the new cap of 4 MiB. It could hide growth without bound, in memory that counts towards no list's share. **Justified in part:** a writer's 30 days need the ids, and `any_number_of_ids_takes_at_most` now holds the cap, at 7 MiB on disk with writers' ids, and 15 in memory.
- **`afterfix-21` accepts a lasting `unknown` for its remove** (`tests/cases`), and has left the expected failures. Every add must now be taken, and the count after the heal is exact. **Justified:** a token of format 4 cannot tell what the remove had seen.
- **`libraries-19:READ=id` accepts `stale_token`** (`tests/cases`), and has left the expected failures. The first copy alone then gives the due count. The table of `clients/conformance/suite.py` now draws its given ids after the session opens, and so avoids that path. Both could hide an edit that is refused for good, and `afterfix-56` shows one that the last release took. **Justified in part:** a refusal is better than taking an unseen add, and `libraries-36` demands a way on, but `afterfix-56` is a regression.
- **Words beside one harmed disk** (`crates/sim/src/demands/doubts.rs`, `crates/model/src/harm`, about twenty stories, `order-06`, `order-07`, `field-17`, and `backups.rs` and `identity.rs` in `crates/cli/tests/end_to_end`). None demands any more that such a shard goes on by itself. **Justified:** the wait prevents a second winner, and the guarantees now say so. The simulator and the model now excuse only harm that may hide an entry, and the model catches the wider wait as `wait-beside-any-hole`. The simulator still takes a replica's own account of how far its lost log may have gone. It gives one word for each outage, and none that would rescue another shard.
  - `operators-21` now puts a note behind its hole, and gives no word. So it no longer meets a hole without one. **Justified:** that may hide an entry, and the case is about what follows the accepted loss.
  - `an_heir_counts_by_the_log_of_a_tenant_that_has_left_and_then_restarted` now has no harm and no word. `all_five_rejoin_though_two_seats_are_changing_hands` needs a destroyed disk, so it accepts that loss. Its author saw it fail again without its fix. **Justified:** it tests the heirs again, and its twin `words_are_enough_though_two_seats_are_changing_hands` has only `vouch`, as the guarantees say. Both now end with a claim that must lose.
- **The benchmark's operator** (`crates/bench/src/faults/vouching.rs`) vouched for every node that was rejoining, once a spoiled node had been forgetful for 2 to 4 s. That could hide a sound node that fails to rejoin. **Taken back:** at both looks, the spoiled node and unsettled ones must leave no majority of regions. It counts by region, since a status does not name the shards.
- **The audit's operator** (`tests/audit/cluster.py`) vouches after 15 s if a harmed disk was among three regions that were down or may have been rejoining at once. Each sound disk gets one word. **Justified,** but from outside it cannot tell which harm may hide an entry.
- **`majority_orders` allows that wait** (`tests/audit/rules_of_service.py`, `timeline.py`). Without that, one run of `power_disks` had 1,014 false alarms. At first a harmed disk passed for rejoining until the next rest, which could hide a repaired disk that stops its shards again. The audit now asks it every second, and the excuse and the operator's word end once it has met all peers and has nothing left to make up. A disk with rot gets them back when it restarts, since rot may lie unread. **Justified:** the guarantees allow the wait while the disk does not count.
- **The simulator's operator acts in two more cases,** each after [a seed had failed](seeds-that-did-not-settle.md).
  - It gives words though the nodes lack the latest map (`status_in_seat` in `doubts_restarted_disks`). **Justified:** that map may be only in the shard that waits. The other conditions hold, and a story shows it.
  - It forgets a name's old addresses after a late `LeftBehind` (`crates/sim/src/world/folders.rs`). It takes the refusal on trust, so it could hide a needless one, and it has no story. **Justified:** the refusal asks for that, and the name's last machine must be silent.
- **`id_expired` after a lost turn** (`crates/sim/src/demands/losses.rs`, `may_be_of_a_lost_turn`). An id may get it if it was dated or sent before the `accept-loss` that began its list's lineage, and no replica has stored its outcome. That is wider only for ids from ahead. **Justified:** such an id must not run again.
- **Unknown holders** (the same file, `allow_unknown_holders`). The empty name may hold the items of any such claim to which no answer stands. It could hide a needless reservation, also for a claim that was refused. Stories and the tests of `restore.rs` that demanded the claimant's name now demand the empty one. **Justified** for a claim that may have won: the name was a guess, and an answered claim must still keep its own.
- **`behind` for a claim or release that shows its list** (`crates/check/src/list/refusals.rs`). A doubt about any item now explains it, as it does for a read. Outside healthy times, 65 edits at more than one node can pass for a doubt, so it could hide a needless refusal of such a list's claims. **Justified:** the list could show a removed add, and `brief` calls are held as before.
- **The simulator's probe turns `brief` after that refusal** (`claim_at` in `crates/sim/src/demands.rs`). So its demands for progress no longer need an answer with the list. **Justified:** the claim must still be decided in time, the refusal goes to the checker, and the last reads fail on a doubt that lasts.
- **`a_claim_whose_turn_is_given_up_does_not_run_again` repeats before it looks up** (`crates/sim/tests/bugs/logged_turns.rs`). The repeat's barrier has then expired the id, so the lookup cannot but agree. No story now looks up a lost claim first. It could hide `not_found` for a claim that had won, though today's code seems right. **Not justified:** the story could be told in both orders. It now is.
- **A dispute passes for a count** (`stories.rs` and `limits.rs` in `crates/lattice/tests/lattice`). Three stories that showed a miscount now demand a doubt, and then a `set`. `limit_the_repeat_of_a_forgotten_add` demanded that an add which only the copy took counts, which was right, and now demands a dispute. **Justified in part:** both histories have the same bytes, and a refusal is better than a guess. But one returning disk can stop a list's reads and checkouts until a person acts. [The fault model](../docs/faults.md) says so, but the guarantees do not, and the known issue is gone.
- **`stale_token` beside a dispute** (`crates/lattice/tests/lattice/world.rs`). A dispute of any item excused it, which could hide the needless refusal of an edit of another item. **Taken back:** the request must touch the disputed item.
- **Two tests have narrower inputs.**
  - `an_id_that_a_node_made_leaves_only_a_watermark` (`writers.rs`) sends only first copies, so repeats are no longer held to its 100 bytes. **Justified:** a dispute needs their marks, which fall under the cap on ids.
  - `limit_a_removed_item_comes_back` (`crates/sim/tests/bugs/holes.rs`) has an add without an id. **Justified:** the old story stays, and demands a dispute.
- **The 3,000 fixed seeds** (`crates/sim/src/feature.rs`). About a quarter now draw `overload`, `upgrade` or `apps`, under which shedding is allowed or less is checked. Those ran only besides before. **Justified** by the new mixtures, and 1,000 more seeds now make up for it.
- **`import_search.rs`** (`crates/lattice/tests/lattice`). An item that was once withheld is held only between the cluster's own adds and all that were untaken until then, a needless doubt passes after it, and a second run behind a doubt need only leave quantities alone. It could hide an import that withholds too much. Its odd histories, which are new, may end in needless doubts, as long as under a fifth of their imports are in doubt. Its second restore, also new, stops at any doubt and does not count it. **Justified in part:** an import may name what it cannot bring, but may count nothing twice.
- **The audit's `overload`** (`tests/audit/stories.py`, `rival.py`) starves by a rival in place of signals. Share, period and rules are the same. No profile now has a flood under rapid stops, which gave late answers. **Justified** by the recorded profile, in which the signals kept one thread from ever running. A real CPU quota was not tried.
- **Carried decreases** (`crates/check/src/list/view.rs`). After a checkout whose receipt nobody got, or which may or may not have had it, a decrease may count in any part, where it was all or nothing. It could hide a miscount up to that decrease. **Justified:** a checkout carries just what the decrease has not taken, which the history does not show.
- **A decrease may count after an erase** (the same file), in any part, if it may have seen an add that the erase lacked. It could hide a miscount up to that decrease, or an erase that swallows it again. **Justified:** an erase has no receipt to go by, and `changes_add_up_over_erases` demands the exact sum.
- **`scenarios/slow-node.toml`** has a tenth of the lists. It could hide a catch-up that is slow for misses of the cache. No promise bears on it, but its figures cannot be compared with earlier ones.
- **Two tests in `crates/lattice/tests/lattice/imports.rs`** give their adds ids of a client, since ids that a node made now bring a doubt. They no longer show that plain, collected edits are imported without one. **Justified** as the safe answer, at the price of more lists for an operator.
- **`callers-06:REQUEST=1`** (`tests/cases`), itself new, left out Python and TypeScript, since a node waits only 10 s for a body over HTTP. **Taken back:** both now send the same 16 s request as Rust, through a gateway that buffers it, and passed ten runs of ten. A first gateway dialled the node at once, and was dropped as an idle stranger.

## Promises that are weaker than on eae3ed30

[The guarantees](../docs/guarantees.md) are unchanged, but the documents that they lean on are not. Disputes, unknown holders and `behind` for a claim are above.

- **During a merge, reads and edits are shed before claims** (`docs/limits.md`), and for two minutes after it. The guarantees still say that requests which wait for other regions never crowd out edits. **Justified in part:** a merge must not starve claims, and at most a quarter of the calls are spared. But the two documents disagree.
- **For 90 minutes after an accepted loss, an id that is over 10 s off gets `id_expired`** (`docs/faults.md`), on a list that lost turns. **Justified:** it may be a lost claim's, and what remains is a known issue.
- **A batch of short edits needs no headroom** (`docs/limits.md`). A stream of long batches with under 64 bytes an edit is no longer slowed as memory fills. **Justified in part:** the guard refused a load that the last release took, but no run has shown that such a stream stays within `memory_mib`.
- **Three more ways to be refused** (`docs/api.md`, `clients/README.md`). A call that `prepare` names may get `stale_token` if its session has seen no list. The token of a repeated `brief` step may not tell what it saw. A resend without `after` may put its item in doubt. **Justified:** each refuses where it would otherwise guess what was seen.
