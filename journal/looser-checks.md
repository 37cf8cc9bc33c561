# Checks that are looser than on 757f6c95

Found by three models that wrote none of the changes, and ran nothing. The first went as far as df9ded79. The second read from eae3ed30 to f1fb351a, and the third [from 2ef883f5](#checks-that-are-looser-than-on-2ef883f5) to cdaf154c. Each checked the entries that the authors had rewritten meanwhile.
A fourth took several of them back, and read [from 7b1b53bb](#checks-and-promises-since-7b1b53bb) to 6837b54f.

- **Seeds waited out a known bug** (`outlast_the_ids_of_fast_devices`). After an accepted loss, a seed with wrong devices waited until every id that was sent lay in the past. **Taken back:** the store is fixed, and the wait is gone.
- **`behind` after a plain retry** (`crates/check/src/list/refusals.rs`, `is_copy`). Any second attempt under an id now counts as a second copy, even at the same node with a sound disk. Before, it had to be at another node, or passed on. It could hide a needless doubt, which blocks reads and claims, on a list with 10 to 64 edits. **Not justified:** one sound replica makes one copy. It has since been narrowed again.
- **The simulator accepts a loss if words are not enough** (`doubts_despite_words` in `crates/sim/src/demands/doubts.rs`). That took only one harmed disk, and [hid a bug](bugs/unfilled-founder-refused-a-word.md). It now takes harm that the world has done to a majority of the shard's nodes, and no other shard may be stuck without a cause. **Justified in part:** the guarantees allow it for a majority's harm. But rot in one shard excused all of its node's. That passed over [a bug](seeds-that-did-not-settle.md#91030698-on-0a842926-fixed), and it took a stricter trial to show a gap in the fix. **Taken back:** rot now excuses only the shard that it has hit.
- **Stored sizes in `tombstones`** (`crates/bench/src/cast/tombstones.rs`, `crates/cli/tests/scenarios.rs`). Both limits were raised after the test had failed. Those on a claim's bytes are as they were.
  - A changed quantity was allowed 52,480 bytes and 9,000 for ids, where it could add 16,384. About 25 KB beyond the ids were measured, and their cause was only read. It could hide a doubling of what is never summed. **Taken back:** [the bytes are gone](bugs/decreases-kept-summed-spans.md), and the limit is 16,384 beside the ids.
  - `stored_vs_fresh` first takes off 18,000 bytes for ids, so a list of 12 times a fresh one's size reads as 1.00. At the scenario's full size it now takes off 300,000, where it took 49,152. **Justified** by the 30 days of an id, but the figure no longer means what its name says.
  - The lists that were churned during the cut now get a claim after the heal, before they are weighed. That could hide a list which is collected only once it is used again.
- **The cap of 64 KiB on forgotten ids is gone** (`crates/lattice/tests/lattice/writers.rs`). 50,000 ids may take 200 KB, and that test does not hold the new cap of 4 MiB. It could hide growth without bound, in memory that counts towards no list's share. **Justified in part:** a writer's 30 days need the ids, and `any_number_of_ids_takes_at_most` now holds the cap, at 7 MiB on disk with writers' ids, and 15 in memory.
- **`afterfix-21` accepts a lasting `unknown` for its remove** (`tests/cases`), and has left the expected failures. Every add must now be taken, and the count after the heal is exact. **Justified:** a token of format 4 cannot tell what the remove had seen.
- **`libraries-19:READ=id` accepts `stale_token`** (`tests/cases`), and has left the expected failures. The first copy alone then gives the due count. The table of `clients/conformance/suite.py` now draws its given and its prepared ids after the session opens, and so leaves that path to `libraries-36` and `replays-01`. Both could hide an edit that is refused for good. **Justified in part:** a refusal is better than taking an unseen add, and `libraries-36` demands a way on, and `afterfix-56` is fixed. But with `EARLY=1` its handler is still refused on every try, and CI does not run that.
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
- **A dispute passes for a count** (`stories.rs` and `limits.rs` in `crates/lattice/tests/lattice`). Three stories that showed a miscount now demand a doubt, and then a `set`. `limit_the_repeat_of_a_forgotten_add` demanded that an add which only the copy took counts, which was right, and now demands a dispute. **Justified in part:** both histories have the same bytes, and a refusal is better than a guess. But one returning disk can stop a list's reads and checkouts until a person acts. [The fault model](../docs/faults.md) and the known issues say so, but the guarantees do not.
- **`stale_token` beside a dispute** (`crates/lattice/tests/lattice/world.rs`). A dispute of any item excused it, which could hide the needless refusal of an edit of another item. **Taken back:** the request must touch the disputed item.
- **Two tests have narrower inputs.**
  - `an_id_that_a_node_made_leaves_only_a_watermark` (`writers.rs`) sends only first copies, so repeats are no longer held to its 100 bytes. **Justified:** a dispute needs their marks, which fall under the cap on ids.
  - The story of [a removed item on an old disk](removed-item-on-an-old-disk.md) has an add without an id. **Justified:** the old story stays, and both now demand a dispute.
- **The 3,000 fixed seeds** (`crates/sim/src/feature.rs`). About a quarter now draw `overload`, `upgrade` or `apps`, under which shedding is allowed or less is checked. Those ran only besides before. **Justified** by the new mixtures, but it is a trade. **Taken back:** CI now runs 4,000.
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
- **For 90 minutes after an accepted loss, an id that is over 10 s off is refused** (`docs/faults.md`), on a list that lost turns. It gets `id_expired`, or `invalid` if it is ahead. **Justified:** it may be a lost claim's, and what remains is a known issue.
- **A batch of short edits needs no headroom** (`docs/limits.md`). A stream of long batches with under 64 bytes an edit is no longer slowed as memory fills. **Justified in part:** the guard refused a load that the last release took, but no run has shown that such a stream stays within `memory_mib`.
- **Three more ways to be refused** (`docs/api.md`, `clients/README.md`). A call that `prepare` names may get `stale_token` if its session has seen no list. The token of a repeated `brief` step may not tell what it saw. A resend without `after` may put its item in doubt. **Justified:** each refuses where it would otherwise guess what was seen.

## Checks that are looser than on 2ef883f5

The conformance table's prepared ids are above.

- **`stress-05` allows 20 calls in doubt** (`tests/cases`), where it allowed none, and has left the expected failures. The limit was raised after three runs of nine had failed, each with one. It could hide twenty times what was measured. **Not justified:** the guarantees allow `unknown`, but the new limit is not as strict, and nothing derives it. No test now fails for the few that the known issues admit at this cap. The old demand has since come back as `STRICT=1`, outside CI. After [six causes were fixed](bugs/full-links-left-claims-in-doubt.md) it still failed 4 runs of 24, so the limit of 20 stands, and is still not justified.
- **The starved node's story claims with `sync: session`** (`crates/sim/tests/bugs/queues.rs`), and is no longer a known issue. It has three moments in place of one, but the default claim that failed is told no more, and no reason is given. It could hide `no_majority` or `unknown` for just that claim. **Not justified:** [the fix](bugs/late-heartbeats-passed-for-no-majority.md) should pass the old story too. It has since been put back, and passes. The starved audit was not run again.
- **`id_expired` in all of a shard** (`crates/sim/src/demands/losses.rs`, `may_be_given_up`). Any id from before `accept-loss` that has no stored outcome may get it, if the shard had lost an object, or one node that took the word said that it did not order there. It could hide needless expiry in a sound shard that was only cut off at that node, or beside one lost list. **Justified in part:** such an id must not run again, and may never get an outcome. But `docs/recovery.md` allows it only where disks, log entries or names were given up, and the simulator took the node's own account. **Taken back:** the world must also have harmed most of that shard's seats, lost an entry, or harmed a disk in an outage. A new tenant beside a harmed disk counts as harmed.
- **`invalid` for an id of a lost turn** (`crates/sim/src/clients/mod.rs`, `demands.rs`). `IdAhead` passes for `overloaded`, and counts as a healed cluster's last word. Nothing checks that the id is ahead, so it could hide `invalid` for a right one. Unlike an expired id, it may be decided later. The fast device's story in `logged_turns.rs` now expects it too. **Justified in part:** expiring such ids shut out right ones. But a refused repeat of a lost claim no longer bars the next one, which may run when its time comes. That is a known issue. **Taken back:** the id must have been over 9 s ahead when it was sent, by the slowest clock so far.
- **The simulator's operator asks the product who takes a word** (`crates/sim/src/demands/restarts.rs`, `ShardStatus::take_a_word`). It had its own copy of the rule. A needless refusal now also excuses the wait, or an accepted loss. **Justified in part:** the rule refuses less than before, and the world must still have harmed a majority. But no seed could catch a mistake in it there. **Taken back:** `demand_that_words_are_taken` judges each refusal by what the world has done to the disk, and at once [found a bug](bugs/answer-was-outrun-by-its-own-life.md).
- **`members-08` takes a new id after every `id_expired`** (`tests/cases`). It could hide the expiry of ids from after the word, for up to 15 s, also in shards that lost nothing. **Justified in part:** ids from before the loss must now expire, but one new id for each word would do. **Taken back:** it now takes just that one.
- **`libraries-31`** (`tests/cases`, `shoppers.py`, `ledger.py`) checks many more kinds of call, and the view under a queued removal. Three things are looser.
  - Its histories have 100 steps where they had 120, and a quarter of them queue an edit, where 30% did. No reason is given.
  - Once a tab has called or prepared any edit, each of its later queued removals may take all that its session knows. The libraries allow that only after an answered edit that the view may lack. It could hide a removal that takes a prepared add which no view showed.
  - A call that has had no answer for 4 s gets a lull in the faults. That came after four runs of eight had failed on busy cores. It could hide a library that does not find the one node which works, and it ends every long doubt early.
  - **Justified in part:** no promise covers a call whose every way is faulty, and those calls are new. The shorter histories and the lasting excuse have no such ground.
  - **Taken back:** it has 120 steps again, of which 30% queue an edit. A prepared edit excuses nothing. After an answered call, a queued removal may take what that tab was shown or has sent. That still lasts, since only the library knows when a view has caught up.
    An overdue call is left one way that works, the last in its list, while the others stay faulty. Cuts between nodes still end then, since its session may need an edit behind one.
- **`afterfix-92` marks the newer list by a text** (`tests/cases`), where it was an item that the view then had to show. The case as it was would still fail. It could hide a view that withholds others' edits for too long. **Justified in part:** a view now keeps its old list until the removal is answered, as `clients/README.md` says. But that sentence came with the fix. **Taken back** as far as that allows: the mark is an item again, which the view must show within 10 s of the answers.
- **`libraries-19` gives its second process a patience of 10 s** (`tests/cases`), so the library never sends its claim twice. It could hide `stale_token` for a replay at a node that is merely slow. **Justified in part:** that refusal is new and documented, and `refix-65` allows it. But this case no longer showed what default settings do. **Taken back:** CI also runs `DEFAULTS=1`. It allows the refusal only after a claim that outlasted the patience, and then demands the documented way on.
- **`clients-07` repeats its own ordered read** for up to 60 s. **Justified:** that only learns the holder, and the comparison is the same.
- **`core-06` waits for a node's id to be forgotten**, and not a caller's. **Justified:** counters now keep callers' ids, and the writer's edit must still be taken.
- **The counter's known issue became two tests** (`crates/lattice/tests/lattice/writers.rs`). One demands the exact count. The other demands a dispute, and then a value in which the repeat has counted twice. **Justified in part:** the old test took a dispute too. But the only way out of it gives the wrong value, which a person must correct.
- **A folder under a new secret** (`crates/cli/tests/end_to_end/identity.rs`) must refuse edits only if its address is new too. It could hide a forgotten node that takes edits for a cluster which is gone. No test still demands that a moved folder serves alone once it has met its cluster. **Justified** by the brief, since a replica that is cut off must take edits.
- **Three new stories say `turns-are-reused`** (`crates/sim/tests/bugs/given_up.rs`), which clears the record of leaders and agreed states. **Justified:** they give up most disks, and no seed can say it.
- **`tests/upgrade/prove`**, against 0a842926, no longer searches the folders for the new format, and has lost the control in which the old build fails to read it. Both needed the made-up format. It could hide a rare record of format 5 that is written too early, and that the way back does not read. With `KILLS=1`, any number of requests may fail. **Justified in part:** the real old build is the better judge. But it is not in CI, and its [only recorded run](rolling-upgrades.md#with-a-real-format-5) had `KILLS=1` and an early build. So no run shows an upgrade to format 5 in which no request fails.

These changed, and are no looser. The simulator strips a token's enclosure, as a node does. The lattice's world follows the new rule for places. `LEADERS=placed` lets a story stray, but only on request. `devices-17` has a longer deadline, which it does not test. Some samples of format 5 were recorded anew, and none of format 4.

## Promises that are weaker than on 2ef883f5

The guarantees are again unchanged.

- **A minority may answer `overloaded`** (`docs/faults.md`) while heartbeats still come, and may wait 0.8 s first. **Justified in part:** it is an explicit refusal, as the brief asks, but the guarantees still say `no_majority`.
- **A list's name and round no longer always tell a repeat in the feed** (`docs/api.md`). **Justified in part:** the text is now true, but a reader that went by the old one drops a new receipt. That is a known issue.
- **An accepted loss expires the earlier ids of a whole shard** (`docs/recovery.md`). **Justified:** any of them may have run.
- **A new secret no longer closes a forgotten node** (`docs/backups.md`, `docs/operating.md`). **Justified** by the brief, and an import saves what it takes.
- **A counter can be disputed** (`docs/faults.md`), also under its callers' ids if it has over 4,096 a month. **Justified in part:** it counted twice in silence before. But the guarantees say that a repeat counts once.
- **A queued edit may take more than its view showed, and a view may keep an older list** (`clients/README.md`). **Justified:** the session has seen the rest, and the view guessed before.
- **More ways to be refused** (`clients/README.md`, `docs/api.md`). `prepare` gets `behind` beside a pending edit, even offline, and so does an edit that takes a part of one in doubt while a region is unheard. A removal gets `stale_token` after a claim that the library retried, or after a repeated `brief` step though nothing has changed. **Justified in part:** each replaces a wrong answer, but the brief wants edits to succeed in a cut.

## Known issues that were deleted since 2ef883f5

Each deleted row has a fix, and nearly all have a test that is no longer expected to fail. None was run for this. These went on less than a whole fix:

| Row | What stays, or was not shown |
|---|---|
| Starved nodes say `unknown` or `no_majority` | [Both still happen](bugs/late-heartbeats-passed-for-no-majority.md) |
| A counter's repeat counts twice | [The counter is closed, and then counts it twice](bugs/counter-counted-a-late-copy.md), unless it has kept the id |
| A handler gets `stale_token` on every try | It still does if [its read showed the other's edit](bugs/replay-after-a-brief-claim.md) |
| A `remove` leaves a `set` in doubt | [A copy that is still on its way is missed, and a forced set can count beside unseen adds](bugs/remove-skipped-a-set-in-doubt.md). Neither has a test |
| A session stays stranded, or cannot read after a failed rescue | It still can [beside another's repeat](bugs/rescue-mistook-whose-edits-it-had-read.md), or [if an edit is answered meanwhile](bugs/failed-rescue-stopped-reads.md). Neither has a test |
| A seat that passes twice waits for `vouch` | It still does [in format 4, or while an earlier tenant is away](bugs/seat-that-passed-twice-counted-as-empty.md) |
| A merge gets reads and edits shed | [One run at scale 0.03](bugs/heal-settled-every-pile-at-once.md) shed none, but it lacked the TLS of the run before. A node with no CPU to spare still can |
| `no_majority` during a move in a chain | [The cause is likely, and not proven](bugs/heir-denied-its-majority.md) |
| A surviving list reaches no emptied disk | [Its test](bugs/surviving-list-reached-no-empty-disk.md) shows one step, and not the history |

The journal admits these too, and the known issues lacked them. None has a test.

- [A carried decrease can stay idle](bugs/carried-rows-grew-with-the-square.md) beyond 16 takers, which is a wrong quantity.
- [An old decrease can take an add at an empty disk](bugs/old-decrease-took-an-add-at-an-empty-disk.md), if a wrong clock has put the list's places ahead.
- [No loss is reported](bugs/dead-runs-report-filled-a-gap.md) if a peer loses an edit after it has said that it has it. That is by reading.
- [Receipts of given-up turns](bugs/given-up-receipts.md) are in no backup, and at no replica that is refilled.
- [Seeds 3959 and 4200669](seeds-that-did-not-settle.md) did not settle in time, and were not traced to the end.

The known issues have since gained all that stays, except the handler's `stale_token` and those two seeds. Most of the new rows have no test that is expected to fail.

## Checks and promises since 7b1b53bb

Read up to 6837b54f. No older test or checker that others changed is looser. These need a note:

- **A store may lack an outcome that fast clocks have outlived** (`crates/sim/src/demands/stores.rs`). [The old demand was wrong](seed-lacks-an-outcome-after-fast-clocks.md). The excuse needs the world's own record of the clocks, and the store's mark that it has forgotten those ids. Its story keeps two repeats from the checker of histories by `given-up`. The reader wrote this one, so it has had no second reader here.
- **`demand_that_words_are_taken` allows a needless refusal for 3 s** (`crates/sim/src/demands/restarts.rs`). The check is new, and that time was for the bug which it found. It was not tried without it after the fix.
- **`stress-05` allowed no call in doubt again, and its known issue was deleted.** Its author saw 8 runs of 8 pass. The reader saw 1 of 5 fail, with three such calls, on cores that builds shared. So the bug is not gone.
- **The guarantees now say that a node without CPU to spare sheds calls of every kind,** and claims last during a merge. That ends their disagreement with `docs/limits.md`, but in favour of the weaker text.
- **`refix-67` and `refix-86` are expected failures again,** as they were, since their fixes were undone. The new search `known_issue_changes_add_up_though_their_adds_come_over_many_rounds` became one too, and so can no longer show another miscount in such histories.

**`stale_token` and `token_too_old` may follow a blurred token** (`crates/check/src/list/staleness.rs`). [The old rule forbade a refusal that the API promises](bugs/blurred-token-at-a-lagging-replica.md).
A second reader held 04e99b08 against `docs/api.md` of 3192f28e. **Justified in part.** That text allows `stale_token` for any item at a replica which lacks edits that the token needs and has not seen, and either code for an item that is blurred. The rule was wider in two ways, and both are **taken back**:

- At a lagging replica it allowed `token_too_old` for any item. The store does give that, so it is now a known issue, which the checker reports.
- Beyond 32 items it counted every claim as blurred, though a token keeps the last 32. It still does after a join, since a history does not show which of them that has put last.

It also cannot see whether a node still had a step in memory, or what a replica had merged, and so allows what either might explain. For a decrease of a blurred item, an unseen decrease passes as a cause, though the store refuses only for an increase.

## The last collections of the lattice's histories

In format 6 they took place on day 1000, and 32 days apart (`crates/lattice/tests/lattice/world.rs`). That ended every wait, so a row that waited for no reason passed, and it [hid a bug](bugs/mask-missed-the-edit-that-it-awaited.md).
**Taken back:** the days now leap only in a history with a disk fault, or with an awaited edit that never came to its item.

## A second reading, at cd274324

By a reader who wrote none of these, and ran nothing. Another then [took back what could be](#what-was-taken-back), and the verdicts say what stands.

| Check | Verdict |
|---|---|
| The oracle for a void `remove`; the audit on `copies` | Stricter |
| The checker on `expect` and `exact`; the full disk; the resent mark; the store's pace on its promised half | As strict. A shard's leeway in the last has doubled |
| Both oracles for kept sets (3bb4032d) | As strict, against a **weaker promise**: concurrent sets are exempt from "receipts and list add up". Both share `past_sets`, which mirrors the fix |
| The audit's leases | It skipped every claim with a doubtful `keep`, and took `kept` however late. **Taken back:** such a keep excuses only an end that it can have set, at a position that no outcome has. A late `kept` fails, and so does an early `not_held` |
| `losses.rs` | A doubtful `keep` excuses an unknown holder. **It stands, and is justified:** the lost turn may be the claim that was kept, so the store must block the item, as for a doubtful claim. `docs/faults.md` named only claims, and now names both |
| The beaten candidate's story | It no longer showed its first fix alone. **Taken back:** `an_offer_to_a_candidate_ends_when_another_wins_its_term` does |
| The client's `fallback.rs` | **Taken back in part.** Clients with different rankings must choose alike again. Exact halves are gone from the client itself, which now deals by a hash: shares are up to 3.5 points off, and 7.0 for one worker. The test allows 4 and 7.5, where it allowed 12.5 |
| The rendered view's bytes | They had a floor and no ceiling. **Taken back:** the room is held to the byte, as it grows and shrinks |
| The lattice's `imports.rs` | **Still weaker** for a sum over parts that stand, since [that import could undo a removal](imports-refuse.md). Twelve histories in which no part stands now demand the import, and its exact quantity. A restored cluster that has removed the item is in doubt too, by a rule that 3192f28e had |
| The ledger's `view.rs` | Stricter on names and fields. `may_miss_checkout` (76db7ccc) took any quantity after a decrease. **Narrowed:** at most that decrease may be missing, if it is under 256, and only for an item that is older than the checkout. 3192f28e's exact demand refused a right answer |
| The queue on a capped link whose nodes pause | The test is new, and its bound went from one pause to two when it failed. **Taken back** for 23 links of 24. The last misses by 1.8 ms, is allowed 3, and stays a known issue |
| `costs`, `expected-failures`, `carried.rs`, `limits.rs`, `work.rs`, `displaced.rs` | As strict, on a skim. `tests/cases/run` judges as before, with twice the calm jobs |

Another reader compared the promises with those of 3192f28e. Several of that commit's known bugs now stand as limits in `docs/faults.md`, though they were not fixed:
a very busy list, a list that reads as empty, erased names that stay, counters that count a second time, misses of `sync: all`, stamps that stay ahead, and false reports of a loss.
After an accepted loss, correctly dated ids are now refused for up to a minute.

### What was taken back

Each check was shown a wrong answer that was planted for it.

| Planted | Result |
|---|---|
| In a real record of the audit, beside a keep in doubt: an early end in 12 lists, and a moved end in 19. A late `kept` in 10 | The old rules caught none, and the new ones all. The three lies are now in the self-test |
| An offer that outlives its candidate | Claims wait 969 ms and more in the new story, against 269 and a limit of 400 |
| A client that deals shards by rank, and one that gives a region 59.6% for 50 | Each fails one of the two tests. The old bound allowed 62.5% |
| A view's room that is a byte larger, or never shrinks | Both fail |
| An import that doubts a sum beside any amount | Of the 20 tests in `imports.rs`, only the new one fails |
| The ledger as it was | It fails both of its new demands |
| A window that overlooks 100 ms of queue | Two links fail with mean queues of 163 and 194 ms. Their old bound was 200 |

For false alarms, each of that record's 64 keeps was put in doubt in turn, and no rule fired.
`last_copy`, `wiped`, `disks` and `mixed` then ran once on 20a18e74 with `--seed 128182 --seconds 45`, and were clean: 337,091 requests and 40 faults.
The audit's own mistakes in the last three [had been mended](audits.md#what-changed-in-the-audit-before-the-run), and `last_copy` needs no allowance, since [its limit is gone](bugs/old-disk-counted-as-heard.md).

### A third reading, at 961c3249

By a reader who wrote none of these changes, and asked of each whether it can fail by chance on a right store.

| Change | Verdict |
|---|---|
| The audit's leases (907b7eb8), and the text on a doubtful `keep` (9b152c6f) | As strict as the promise. Those lists take only claims and keeps, so only its end can free a claim. CI does not run the audit |
| The ledger (df174689) | Stricter, and sound. One more decrease lowers a maximum flow by no more than its amount, and never raises it. Every new round passes `turn_round`, so no checkout has bought a later item |
| The client's shares (13c2423e), the view's room (511f905b), the import (bf008fd8), the capped link (897720d8), the two candidates (78f32112) | Stricter. None depends on real time or a free seed. The link's margin is only 1.2 ms, so any change of the controller may move it |

## Seven old bugs that became limits

None was fixed. The same reader held each against the product's five promises, and the ten kinds of fault that its design sets out. **None is a wrong answer against those**, so none goes back to the README.

| Row of 3192f28e | Verdict | Why |
|---|---|---|
| A very busy list | A refusal, and a stated limit | A writer's 30 days hold for a list's newest million ids. An older edit gets `id_expired`, and is never acknowledged or counted twice. That is a weaker promise than 3192f28e made |
| A list that reads as empty | A limit: an edit dies with its last copy (fault 4) | The promise covers a crash and a restart. Here no byte of the list is left, as on an emptied disk, and `status` reports the loss |
| Erased names that stay | A stated limit of `erase`, with no fault | The list's name keeps its ids from running twice |
| Counters that count a second time | A refusal: a replica that cannot tell refuses (fault 10) | The counter answers `behind`. It counts twice only after somebody adds 0, and the refusal warns of that |
| Misses of `sync: all` | A limit: nobody can wait for an unknown copy behind a cut (fault 6) | The claim still sees its session's edits, and all that earlier ones saw. The missed edits merge later |
| Stamps that stay ahead | A limit: if all clocks are wrong alike, that is the time (fault 8) | Positions and outcomes are right, and the order still respects real time. Only the stamps of two lists no longer show it |
| False reports of a loss | A cautious report: exit 3 means lost or unproven (fault 7) | The same bytes are left as after a true loss |

**The counter is the closest call.** The bound on sums (fault 9) does not cover it: `edits-37` has about 100 additions, not 512, and nobody declares a disk destroyed.
Adding 0 is the only way to end the refusal, any client may send it, and that case then reads 2,101 where 1,101 is right. The operator must correct the value by hand.

## From 20a18e74 to 467a78e3

By a reader who wrote none of these, and ran nothing. The commits that [took checks back](#what-was-taken-back) had another reader.

| Check | Verdict |
|---|---|
| `CopiesDestroyed` (b7c17d35) | **Stricter** on the whole: no read is voided, and a later read makes the edit due again. It names an edit by node and time, so any other that was under way there at that moment, in any list, loses its proof by reads too. That is a little looser |
| The regions' vote (11dd930e) | **Looser, and as strict as the promise.** It waits out every possible median, of which the old lead is one. That differs only where a region's nodes disagree, and could then hide a needless `id_expired`. The claim must still run afterwards |
| The leap of a monotonic clock (df2955c6) | Stricter: its excuse is gone, and its story must pass |
| The oracles for kept rows (5b1e9b8f) | As strict: they demand an exact quantity. `lapsed` mirrors the store, so only the two searches in `rounds.rs` are independent. One story was renamed, and demands the same |
| Blurred tokens (a0cb3b26) | Stricter: the other item's removal must succeed, and leave the unseen add. The refusal beyond 256 items is now pinned as right |
| `copies: 2` (58526439) | Stricter than before, but **looser than the promise**: any second node's harm excuses a loss, even in the same region. The simulator restates the worker's code, and does not run it |
| The other new tests | They only add demands. Four bugs are held by tests that must fail (0ef5bc67, 961c3249, 777cb012) |
| The fill of `long-list` (5d70ae65) | No check. Its set-up now avoids an overload that 1,024 adds at once to one list cause |

| Promise, against 3192f28e | Verdict |
|---|---|
| Erased text (5b1e9b8f) | **Weaker.** A given-up disk can bring it back. The store did so before, but the guarantees still say that only a restore can |
| 256 blurred items (a0cb3b26) | **Weaker in words,** though the store refuses less: any item may now be refused beyond them. The known issue is deleted, but stays before finalising, for a token that was blurred earlier, and after 256 interrupted runs. The API names none of those three |
| Items that are not summed (5b1e9b8f) | A new limit. Such an item grows until a checkout, `set` or `remove` |
| A `keep` in doubt (9b152c6f), and `expect` after a loss or over plain gRPC (02e85a55) | Not weaker, since both operations are new. The last is an exception to "`invalid` until finalised" |
| A writer's 30 days (02e85a55) | Weaker, where the record of ids is corrupt at every replica. Nothing counts twice |

**The store.** No loss, wrong answer or change to format 5's bytes was found in 5b1e9b8f, a0cb3b26, df2955c6, a59f86f1, 01e73dae or 331ccc9e, nor a claim that old and new nodes decide differently.
Past rounds, lists of blurred items and old names of regions all need format 6. The earlier collection of late copies, the clocks' lapse and the wider `vouch` act before it, but change no step's result.
The arithmetic of the flow's sums and long items was only skimmed.

**By chance.** The new searches, stories and 240 seeds are fixed, so they change only with the code. A change of traces can flip a test that must fail, or lead a seed into one of the four open bugs.
`move-region` (5dd70bbe), `members-41`, `quorum-12` and three tests of the console run real processes. No race was found in them, but `move-region` gives the checker a new history in each run.

## The last changes

By another reader who wrote none of these. The verdicts come from reading alone.

| Change | Verdict |
|---|---|
| `rename-region` (331ccc9e) | No loss or wrong answer found. Outcomes, tokens, clocks and the second copy go by the seat, or by names from one map. It is refused before format 6, and a map without old names keeps its bytes, so a rolling upgrade never meets it. `succeeds` no longer compares the names, but still the charter, which has the cluster's id |
| The same, at its edges | Two were not in the manual, and now are. A connected Rust client's `Route::Region` with the old name finds no replica, so those calls fail. A restore takes its names from the configs: if those have the old one, an `unheard` that named that region names all. Both err on the safe side |
| `copies: 2` (58526439) | Stricter: the new condition can only take an excuse away. It is still looser than the promise, as said above, and a disk that was only away counts as the second harm |
| The console (0769f0c6, 5cbb22a3) and `move-region` (5dd70bbe) | Their tests only add demands. The console's code was not read |
| A late queue that shrinks (e5bdddcc) | It only serves calls that were shed before, and none that has waited over a second. No test was changed. The bound for an overload that lasts is the same |
| Guests of a busy node (3251c266) | It changes only which replica a call goes to first, and neither ids nor tokens nor what may be sent again. Its tests use no real time |
| The readings in 4ac6fb1b, and the known issues of 8bb7ef7a | They change no check. The two weaker promises above are taken back, and listed as bugs |
| A retired edit beside a note of loss (fec602fd) | No wrong answer found. The list's record says yes only for its latest eight origins, which it knows exactly, and never by its filter. The list's vector said the same before the retirement. It changes no stored byte |
| The clocks' vote beside a late mesh (a10dcc10) | No wrong answer found, and no test is looser. A vote now lapses in fewer cases than after df2955c6, and in more than before it. If both of a machine's clocks leap alike, that bug remains, as its entry says. No fresh seed has run on this change |
| Four cases make one add before they put off checkpoints (c3f789b7) | As strict. The add is to a list that no check reads, and makes the set-up do what it claimed |
| The fuzzer `token` | As strict. It demands the same token without its enclosure, and the enclosure under `shown.` |
