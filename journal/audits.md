# The audits

## 47 profiles on `cb2989da`, in format 6

Each ran once, on a `quick` build, with `--seconds 45 --seed 656327 --jobs 4 --clients 1`: 1,429,069 requests and 594 faults in 26 minutes. 40 were clean, and none had a wrong answer.
One loss was excused, in `vouched`. All 22,125 races that were judged ended as the rule for decreases says.
The four cores were shared with CI, at a load average of up to 396. With that and one client process, a profile had about 30,000 requests, where the run below had 75,000. No profile was run again.

| Profile | Violations | What is known |
|---|---|---|
| `holes` | `majority_orders` 4 | Central's store rotted at 82.1 s, and from 90.2 it had only west and east. That fits the known stop |
| `rot` | A reported loss that no answer bore out | Central's log rotted at 23 s, four stores at 38, and south's and north's logs and stores at 48. The backup exited with 3, and held all that was owed. Whether an unanswered edit was lost was not traced |
| `words_moves`, `power_moves`, `erasing_moves`, `full_moves` | `edits_accepted` 5, 18, 11 and 15, all `unknown` | Eleven or so nodes each, and all four at about the same time. During each request some thread waited for a core for 73% of a second or more, and none ran for over 5%. Not traced further |
| `power_moves` | `cluster_settles` 1 | For 120 s the cluster did not come to rest, and at the end nodes found most of their peers ailing. It rested 8 s later, once the clients had stopped. So it told only one story |
| `narrow` | `full_links_shed` 1 | One refusal took 1.8 s beyond the client's own stall. Not traced |

**Not run:** `overload` and `overload_moves`, whose real-time rival would have taken a core from CI, and `upgrade`. Nor was any fix after that commit.
No profile finalises an upgrade, loses a turn, repeats a decrease under a newer token, sends `await_after`, or imports.

**`session_lost` reaches further than an ordered operation.** In `wiped`, 26 of its 79 went to sessions that had been shown no position above 0.
Three of those were on a list that had had no ordered operation before the word, so their tokens presumably knew a turn of a collection. The allowance therefore goes by a token's age alone.
Its 10 s are generous: the last such token was from 0.01 s after the word. The last barred id was drawn 60.7 s after it.

### What changed in the audit before the run

On `3192f28e`, with seed 978926, three of five failing profiles were the audit's own mistakes: `wiped`, `disks` and `mixed`.

| Change | Why |
|---|---|
| An edit that was agreed only after its real folder returned is owed from the next rest on | It had passed for one that was copied before the harm. A `set` was answered 15 ms before its only disk was taken away |
| The operator vouches for a disk with rot only in its store | The manual allows that word. One old disk and three such stores had waited for ever |
| A timed claim in doubt may take two positions | Its end takes one too |
| The bar on ids ends 80 s after the word, and a barred id excuses no stray position or missing add | It had lasted as long as the command, and such an id had counted as one that may have run |
| A read whose token has seen a position from before `accept-loss` must get `session_lost` | That was only allowed. It was checked 21 times |
| `milk 1; (change -1, add 1) ‖ change -1` must give 1. The races have the rows with a checkout, longer overdrafts, and drawn ones | The rule of format 6. Profile `upgrade` keeps the older rows |

`last_copy` got no allowance and was clean: a restarted region is now named in `unheard`.
The self-test at first found no list for two of its lies, since both wanted one without a claim. They now suit more lists, and all 56 rules fire on that same record.

## All profiles on `56d4c50`

All 49 profiles ran once, on a `quick` build, with `--seconds 45 --seed 740368`: 3,659,566 requests and 676 faults in seven minutes. 44 profiles were clean.
Ten losses were excused, in `words`, `snapshots`, `vouched` and `last_copy`, and 38 unnamed copies. No profile was run again, and no rule was changed. Times are seconds into the profile.

`heavy`, `stale`, `busy`, `starved`, `cramped`, `overload_moves` and `overload` had nine cores and `--jobs 3`. The rest had the other 23 and `--jobs 11`. The load average reached 141.
`heavy` and the thirteen profiles that [had failed at a load of 300](#all-profiles-on-852c9d2) were clean. Neither failure was traced, so both stay among the known issues.

**`last_copy`: the limit of an old disk.** North and east were cut off at 35.0. North got its disk from 34.9 back at 45.4, and returned while east stayed away.
From 46.2 to 56.7 came `claims_see_synced` 50, `removals_hold` 10, `fields_are_right` 4, `counters_add_up` 2 and `copies_go_together` 1.
All 67 name only east in `unheard`, and each of the 65 on lists misses an edit that north took in the cut. The half with an empty disk was clean.

**`holes`: the known stop.** East's store rotted at 81.0, and from 89.1 only west, south and east were connected. Of the requests sent from 95.2 to 104.4, 31 got `unknown` and 4 a late `overloaded`.

**`overload` and `overload_moves`: floods are still not shed in time.** Each had been clean once after [a fix](bugs/flooded-streams-kept-the-thread.md), and the known issue had been removed. It is back.
All 496 late requests went to flooded nodes, and 252 of them got no answer. In `overload`, 42 edits timed out over HTTP, and 26 got `unknown` on pipelines.
During those requests no node's thread ran for over 21% of a second, and during most for at most 10%.
Other profiles' processes could use the flooded nodes' one core, and `starved` confined its own there for a part of the first 20 s of `overload_moves`. Requests were late after that too. The cause was not traced.

**`watchers_moves`: one needless `no_majority`, which is new.** From 38.6 the regions formed a chain: north, central, west, south, east. A lookup at west-2 was sent at 48.89 and refused at 49.72, while others ordered on that list.
West-3 was taking eight seats from west-2 just then. It logged that it counted for six at 49.6, and for the other two at 50.6.
A replica that does not count yet refuses after `REJOIN_TIMEOUT`, which is 0.8 s. That fits, but the record does not tell which replica answered.

### A session that lacked only a turn

In an earlier run of `narrow`, with seed 473843, a session resent both its edits to west, and its claim there got `session_unreachable` after 4.5 s.
Its token kept a turn from east, and west lagged behind links of 25 kB/s. Such a claim waits, since `62ad8ff`, unless the turn may have been given up.
A cut healed 2.6 s into the request. With every peer in reach and none supplying the turn, a claim becomes a barrier, which gave `session_unreachable` whether it passed or timed out.
That code was the same in `3db13bd`. `a_session_whose_edits_are_all_here_is_not_called_unreachable_when_its_barrier_times_out` showed the same answer.

Since `a15779f` that barrier gives `overloaded`. To go on with the claim once the barrier has passed was not built.

### A second reading of the checker

`531bd7d` and `56d4c50` let a second copy escape a repeated removal in `trellis check`, after the simulator's seed 1404. The store kept its promise there.
The removal's first token named 24 shown edits, which is the most, and not the add. The add showed only while its first copy lay behind a cut.

But the new rule never asks whether the token had room. For such a repeat, it would miss a store that ignored a name, unless the add were still there at the end. The audit's `copies_go_together` does ask.

## All profiles on `852c9d2`

`tests/audit/run --jobs 16 --seconds 45 --seed 600599` ran once, on a `quick` build: 49 profiles, 2,296,192 requests and 493 faults in seven minutes. 31 profiles were clean.
Five losses were excused, in `snapshots` and `vouched`, and two unnamed copies. No profile was run again, and no rule was changed. Times are seconds into the profile.
`rot`, `clocks`, `secured`, `power_disks` and `narrow`, which had failed before, were clean.

**Thirteen profiles failed while their nodes had hardly any CPU.** Other tests took about seven of the 32 cores, and the load average passed 300.
During each failed request, no thread of a node ran for over 5% of a second, and one waited at least 88% of a second for a core.

| What failed | Where, and how often |
|---|---|
| An edit got `unknown` | `clock_moves` 24, `words_moves` 23, `moves` 21, `churn` 14, `full_moves` 4, `power_moves` 4, `mixed_moves` 2, `members` 1 |
| `not_all_heard` at rest | `mixed` 14, `cramped` 4, `clock_disks` 2, `churn` 1, `words_moves` 1 |
| `no_majority` from a connected majority | `starved` 6, `clock_moves` 2, `members` 2 |
| No rest within two minutes | `stale`. At 224.7 four nodes were still called ailing. It rested at 235.0, and no replicas differed |

The first row has only profiles in which nodes pass edits on. All thirteen were among the first 26 profiles to end, and `apps_moves`, `erasing_moves` and `watchers_moves` ran later and were clean.
That points to the machine, but is no proof. The same thirteen were clean [on `1e422c1`](#all-profiles-on-1e422c1), at a load of about 200, and the transport's locking has changed since.
This build also sized its door threads by CPU time, which was then taken back.
The thirteen later ran once more with the same seed, on a release build of `04c8c28a`, with `--jobs 7` and nothing beside them. The load was 55 to 75, and all were clean.

**`last_copy`: the limit of an old disk.** West and central were cut off at 35.3. Central got its disk from 35.2 back at 45.2, and returned while west stayed away.
From 45.5 to 53.9 came `claims_see_synced` 31, `fields_are_right` 9, `removals_hold` 5 and `counters_add_up` 2. All 47 answers name only west, and each of the 45 on lists misses an edit that central took in the cut.

**`holes`: the known stop.** South's store rotted at 80.8, and from 88.9 only west, central and south were connected. Of the requests sent from 94.9 to 103.8, 20 got `unknown` and 4 a late `overloaded`.

**`overload` and `overload_moves`: floods are not shed in time.** All 1,008 late requests went to flooded nodes, and 831 of them had no answer after 9 s. `overload_moves` had been clean in its one earlier run.

**`heavy`: a needless `stale_token`.** In a cut, south and east each took a copy of one increase, at 117.1 and 117.2. The session had south's answer, and read the item at east.
Seven edits and several joins later, at 126.8, south refused its remove. Sent again with `only_seen`, it was taken, and the item ended up gone everywhere.
The token may have had no room left to name that increase. That was not traced.

## Trying to break the fixes for disks, identity and clocks

Each fix had a case that passed. So each case was varied in ways that its author had not tried, on real processes, with throwaway scripts on `tests/cases/rig.py`. The build was `84d6f52`.
Four of the eight broke, each where the fix met a second feature.

| Fix | What was tried | Result |
|---|---|---|
| A hole in a log is reported | 40 runs. A cut-off node's log was zeroed, overwritten, cut short, given misplaced pages or deleted, with or without its head or tail. Then came up to three restarts, with edits and other numbers of threads. A backup that exited with 0 was restored and compared | Held |
| `accept-loss` keeps logged claims | 16 runs of `disks-91`, with several items, `for_s`, rivals, releases, checkouts and erases. The word was given twice at once, or nodes were killed during it | **A second winner**, 3 runs of 3: a claim with `for_s`, of an item from the lost turn, was dropped, while its repeat still said `won`. Fixed, and 25 runs on `ebc0723` held |
| A client keeps to its cluster | The Python library, with a lone node of another cluster at a dead member's address: calls, watches, the feed, a fork, an outbox and a prepared edit | **Broke.** A running client with all three addresses stays. One with a single address moves. A new one takes the first that answers, though two of its own nodes run. A stored outbox names no cluster, so its edit went there, and `flush` succeeded. [Fixed](bugs/stored-edit-spent-on-another-cluster.md) |
| A passing read error loses nothing | 112 starts of a cut-off node with edits that only it had, under random read errors, of which 82 struck. Five imports met them too | Held. The node stopped 10 times, and the imports exited with 1 |
| `import` | Into a restored cluster, another with more shards, and after an accepted loss. Three at once, in a cut, of a folder in use, and of no data folder. Again 150 s after removals, an erase, a checkout and a reset, and again after a second restore | Held. A `given-up-N` was not tried |
| A reused id is refused | Each ordered pair of 12 near bodies, in turn and racing, through crashes, an empty disk and a restore | Held, 264 of 264 |
| An emptied region is unheard, and its session is not called lost | `order-11`, followed by restarts, a second empty disk, `vouch`, `accept-loss`, or a new node in that region | **Broke** once the seat moved: all 868 ordered reads lacked the edit, and did not name the region. Fixed, and 5 runs on `ebc0723` held. No session was called lost |
| Stamps follow no disputed leap | Two to four clocks ahead, with restarts, empty disks and cuts, or in steps of 50 s | **Broke** when all five restarted with three clocks a day ahead: stamps stayed 86,390 s ahead. Steps left them 76 s ahead |

The last stays. After all have restarted, three clocks that are a day ahead look like a day's outage in which two stood still.

## Erasing, watches, full links and floods

Seven profiles and six rules were added for promises that nothing outside had checked. Each rule catches its lie in the self-test.

| Profile | Runs | Result |
|---|---|---|
| `erasing`, `erasing_moves`, `watchers` | 3 each | Clean |
| `watchers_moves` | 3 | Two clean. In one, two nodes were silent for a moment at rest, while threads waited 61% of the time for a core. Three claims got `not_all_heard`, and five edits `unknown`, two of them only after 5 s |
| `narrow` | 4 | In three, 9, 39 and 8 refusals for a full link took over 1.75 s, where 1 s is promised. So did 5 in `starved`. Both are clean since `2b403f9` |
| `overload` | 3 | 151, 472 and 311 requests had no answer in time. No answer was wrong |
| `overload_moves` | 1 | Clean, with 922 calls shed. The record does not tell whether lists were handed on |

In `overload`, up to five flooded nodes share one core, and run half the time. In the first run, one of them answered hardly anything for 9 s, while its busiest thread ran 13% of the time.
The cause was not traced. With the same flood and pauses but no shared core, one run was clean, and shed 8,210 calls. The profile keeps the shared core.

In `rot` with seed 745597, north restarted on a rotten store and log. A second later it accepted a numbered remove without a token, of an item that it had just added to.
Most likely the list lay in a hole, so that the node could not see what the remove had missed. The rule was left as it is.

**Two rules were wrong.** Both records of [the run below](#all-profiles-on-1e422c1) are clean with these changes, and so was a new run of each profile.

- `secured`: on real nodes, a list with one timed claim was backed up at position 1. Restored, it went to position 2 with no claim, by itself.
  The rule now allows just that step, and counts such a backup as one position shorter.
- `power_disks`: south's log shows that its new process served only a second after the disputed answer was read. So the old disk gave it. An answer now belongs to the disk from when its request was sent.

**`trellis check` excused too much after an erase.** Any edit that had been sent by then could go missing at any later time. Now one that shows after the erase must stay, and so must one from across a cut.
1,500 seeds with `apps` raised no objection on that account. Seed 607 failed by `behind` after a hole in a log, and passes on `ebc0723`.

**The bursts in `tombstones`.** Sampling every node's counters twice a second showed two causes of about 50 KB within 2 s: a wave of 18 or 19 handovers, a minute after leaders had seemed settled, and 13 collecting entries, 20 s after the churn.
A pulse of 80 KB on the loopback device was a wrong lead: it was the benchmark reading `/metrics`.

## All profiles on `1e422c1`

`tests/audit/run --jobs 16 --seconds 45 --seed 604417` ran once, on a `quick` build: 42 profiles, 2,108,324 requests and 621 faults in six minutes, at a load average of about 200 on 32 cores.
36 profiles were clean, among them `hours`, `mixed`, `lossy_disks` and `stale`, which [failed before](#on-the-new-lattice-and-claims). Two losses were excused, both in `vouched`, and seven unnamed copies.
No profile was run again, and no rule was changed. Times are seconds into the profile.

**`last_copy`: the limit of an old disk.** Central and north were cut off together at 33.2. Central was killed at 42.6, got its disk from 33.0 back, and returned while north stayed away.
From 44.0 to 53.1, ordered operations missed what central had acknowledged in the cut, and did not name it: `claims_see_synced` 15, and `removals_hold`, `copies_go_together` and `counters_add_up` once each.
The first half of the profile, with an empty disk, was clean. [No store can tell this](bugs/emptied-region-counted-as-heard.md#why-a-snapshot-without-a-sign-is-a-limit), but the answers are wrong all the same.

**`holes`: the known stop.** West's store rotted at 80.9, and from 89.0 only west, south and east were connected. `majority_orders` failed 31 times, for requests sent from 95.4 to 103.7.
That fits [a hole that stops a bare majority](bugs/hole-stops-a-bare-majority.md). The nodes' logs were not read.

**`clocks`: `behind` just after the clocks were put right.** All five clocks went two days ahead at 14.7. At 21.2 those of west and east went two days behind, and all nodes restarted. At 26.91 all were put right.
Four edits with young ids, sent from 26.92 to 27.00 to west and south, got `behind`. In the two answers that were read, `unix_millis` was two days ahead.
So west, whose own clock was right by then, still went by what it had last heard from most regions. The audit allows `behind` only while the node's own clock is wrong, and the simulator allows this too.
The edits had no effect. To believe its own clock after a leap would let an old disk with a wrong clock count an old edit twice.
So such an edit now first fetches its list from the peers, which makes its age harmless (`a_restarted_node_takes_a_young_edit_as_soon_as_all_clocks_are_put_right`).

**`rot`: a reported loss that the record does not show.** One page rotted on every disk at 23.3, the logs and stores of south and north at 30.3, the stores of all but north at 47.0, and the logs of south and west at 56.3.
The backup at 71.1 exited with 3, and all five nodes reported a loss. No rule was broken, and no acknowledged edit was seen to be missing. The profile fails because the report could not be checked.
It may be one of [the false alarms](bugs/false-alarm-of-lost-edits.md), or true of an edit that was later removed. The record cannot tell.
Once [salvaged edits were counted](bugs/salvaged-edit-passed-for-lost.md), seeds 604417, 79202 and 105 ran for 60 s each, on a build that printed each loss as it was noted. Only 105 reported one:
rot had taken the last quarter second of a log, which is [a limit](../docs/faults.md#what-no-store-can-tell). In 604417 one edit got `behind`, since [its `after` named one behind a hole](bugs/tentative-entries-beside-lost-ones.md#an-edit-whose-after-waited-behind-a-hole).

**`secured`: `one_order` twice, most likely the audit's mistake.** A backup ran from 69.1 to 71.1. Two lists each had a timed claim that was due 2 s later, and each took a lost claim at about 71.0, at positions 28 and 9.
The restored node, read at 97.0, showed those positions with no claim. That is right if the backup ended at 27 and 8, and the restored node then ended the claims itself.
The backup was not kept, so this is inferred. `rules_of_order.py` holds a restored list against the original's operations, even beyond the backup's position. It should stop there.

**`power_disks`: `replica_keeps` once, the audit's mistake.** South was killed from 11.83 to 12.14, got a disk from 8.2, and started at 12.28. It first served at 13.95.
A read sent to it at 11.45 showed 4 at position 22. Its client stood still for 0.67 s, and noted the answer at 12.33. A read at 14.13 showed 1 at position 21.
`disk_of` in `rules_of_edits.py` goes by the time of the answer, so it credits the first read to the new disk. It should skip a request that overlaps a change of disks.
The second read had no token and was not marked `unverified`. The old disk showed no sign, it seems, and south was cut off from most regions.

**What it leaves out.** Of the newer promises, no rule covers watches of many lists, `link_full`, `claim_ends`, the feed's expired or foreign cursors, or erased text leaving the disks.
`erasures_hold` has one session on each list, so no edit is concurrent with an erase. It does not demand `outcome_erased`, though P87 names it.

## The first on the new lattice and on tentative entries

All 40 profiles ran on `2a5412a` with seed 825805: 1.9 million requests and 491 faults, five profiles at a time on five cores of a busy machine.

| Objection | Cause |
|---|---|
| A claim won 17 where 12 was due; needless `stale_token` | The store: a decrease missed its session's add at a replica that had only the add's other copy. Fixed in `317cbc5` |
| In a later run, 7 where 10 was due | The store: a stranded session's decrease took its later add. Fixed in `5329ea5` |
| No catch-up ended with 5% of packets lost and 40 ms of reordering | The transport, it seems: the same seed is clean on `a7c14ad`, which tells jitter from a queue |
| Edits seemed lost in that run | The audit: nobody had learnt a checkout's outcome, and the replicas had not caught up |
| A removed add showed through a copy that its session had made | A join of tokens keeps eight own names, but not the newest eight. The specification allows it, and now the audit does |
| A stranded session stayed so in `holes` | The audit: the session keeps its position, which the harmed majority lacked |
| Late answers in `heavy`, `power_disks` and `full_disks` | The machine, it seems. With three profiles at a time, on `7489610`, there were none |

## The audits up to `256f2ee`

All that follows is about the first lattice and about holds, which are gone. [The audit](../docs/audit.md) has the method and the latest result.

There are two forms of it. [`tests/audit`](../tests/audit/README.md) runs on one machine, and is repeated on new seeds as the store changes.
The [older one](#the-audit-of-an-older-commit-on-35-machines) ran on 35 machines.

## Where it stood

**The audit fails, but no run since `d29d969` has shown a forked list, a second winner, an edit that counts twice, or one that is lost for good** beyond [the one excuse](#runs).
The last commit that it ran on is `256f2ee`, with 22 of the 37 profiles. Later changes have not been audited. The [known issues](../README.md#known-issues) include worse faults, which its random runs have not met.

What it still finds:

| Rules | What happens | Cause |
|---|---|---|
| `claims_see_synced`, and with it `removals_hold`, `copies_go_together`, `counters_add_up` | In every run of `last_copy`, claims miss edits of a region that they do not name in `unheard`. Its disk was emptied or rolled back, and the only copy is at a region that they do name | [Such a region counts as heard](bugs/emptied-region-counted-as-heard.md). The audit used to excuse this: see [below](#an-excuse-that-was-taken-away) |
| `late_copy_takes_nothing`, `removals_hold` | In `late`, an add is missing for a while, and then returns | [The first copy of a removal comes last](bugs/late-first-copy.md) |
| `copies_go_together` | Up to a few times in a long cut, a removed add shows until its two copies meet | [The token had no room to name it](bugs/removed-add-bought-through-its-twin.md). The token was full in all 41 cases that were traced. Even the newest add can go unnamed, when two full tokens are joined |
| `majority_orders` | In most runs of `holes`, claims get `unknown` until the cut heals | [A hole stops a bare majority](bugs/hole-stops-a-bare-majority.md) |
| `majority_orders` | Once in `disks`, three sound regions ordered nothing until a cut healed. Their only way to each other led through a node on an empty disk | [A node that waits to enter relays nothing](bugs/waiting-node-relays-nothing.md) |
| `errors_justified` | Once in `stale`, a token that was 9 s old got `token_too_old`, which is allowed only after a minute | [It came from an old disk behind a cut](#the-runs-on-4531b48). It is [a known issue](bugs/fresh-token-of-an-old-disk.md) |
| `errors_justified` | Once in `disks`, a read whose session was lost got `behind`, with all five nodes at rest. A quarter of a second later it got `session_lost` | Not traced. The client stood still for 0.26 of the read's 0.29 s, but a node waits 2 s for its peers |
| Those about time | **Long items.** In `cramped`, two items of some 3,000 changes each, an eighth of them sent to two nodes, kept a worker 25 to 45% busy at 60 edits a second. With half a core, other lists' requests failed. Once a restarted node answered nothing for 7 s | [Each repeat has a long item counted anew](bugs/one-repeat-recounts-its-item.md) |
| `backups_complete` is not checked | Often in `rot`, nodes report a loss to a backup, though the record shows none. Stores and logs had both rotted | Four false alarms have been traced: [a salvaged edit passed for lost](bugs/salvaged-edit-passed-for-lost.md), which is fixed in part; [salvaged edits were logged out of order](bugs/salvaged-edits-out-of-order.md), which has since been fixed; and [two more](bugs/false-alarm-of-lost-edits.md). Some reports are true, of edits that the count of losses leaves out. Seeds 40771, 53476 and 79202 were not traced, and [one report is not explained](#the-runs-on-c538134) |
| `edits_accepted` | **Passed on.** Twice, the two or three requests that a node passed on at one instant got `unknown` after 4.7 s, with no fault on their way | Not traced. [One way to lose such a frame](bugs/idle-connection-lost-a-frame.md) has since been closed, but [three edits on `256f2ee`](#the-runs-on-256f2ee) failed alike |
| Those about time | **Starved.** Requests miss their deadlines, mostly after a heal | The machine: see below |

The rows of `last_copy` and "Long items", the waiting node, both of `errors_justified` and the reports in `rot` are from earlier commits.
[On `256f2ee`](#the-runs-on-256f2ee), requests missed their deadlines in `holes`, `upgrade` and `clock_moves`. `last_copy`, `heavy`, `busy`, `cramped` and `stale` did not run there.

### An excuse that was taken away

Up to `c27c944`, a claim that named any region in `unheard` did not have to see the edits of a region whose disk had been harmed since the cluster was last at rest. No promise allows that.
The rule now demands them, and the profile `last_copy` aims at it. One record of that profile broke `claims_see_synced` 115 times under the new rule, and never under the old.
Thirteen records of other profiles on `c27c944` were judged again, and showed nothing new. Older runs were not.

One gap is left. In the profiles with two nodes a region, the record does not tell which replica took an edit. There, a claim that names a region need only see what was acknowledged before the last rest.

### Telling a starved machine from a slow store

Each violation of a rule about time says how much a node's thread ran meanwhile, how long one waited for a core, and how long a sync took. That excuses nothing.
Where this page says "starved", threads waited for 85 to 100% of each second, and none ran for more than 40%.

That is the likely cause of the 23 failed requests in `busy` on `616c192`, too. The audit's own clients were stalled for over a second at a time from 8 s before the heal.
With the same seed on `57ba3db` none failed, and no thread used over 0.22 s of any second after the heal. When the one `not_all_heard` came in `heavy`, the clients stood still for 1.4 of its 2.3 s.
Neither is proof, since the nodes were not measured in that run. No run has been made on a quiet machine.

## Runs

Newest first. The one loss that is excused is of an edit whose only disk was harmed before it could be copied.
All these ran on one machine of 32 cores, beside other work. "Load" is its load average: at 128, four threads want each core.

| Commit | Seed and profiles | Load | Requests | Faults | Losses excused | Violations |
|---|---|---|---|---|---|---|
| `256f2ee` | 125602: `mixed`, `mixed_moves`, `words_rot`, `clock_moves`, `clock_disks`, `backups`, `churn`, `hours`, and `upgrade` from `861fd06`, with `--seconds 60` | 20 to 113 | 625,846 | 162 | 0 | `clock_moves`: `edits_accepted` 3. `upgrade`: `copies_go_together` 2, `majority_orders` 1. `copies_go_together` 1 each in `backups` and `words_rot` |
| `256f2ee` | 125601: `rot` once more, where no other process could take its ports | 32 | 65,199 | 18 | 0 | none |
| `256f2ee` | 125601: the audit's first form, with its 13 profiles and `--seconds 60` | 29 to 55 | 724,939 | 148 | 33 | `late`: `late_copy_takes_nothing` 9, `removals_hold` 3. `holes`: `majority_orders` 4, `copies_go_together` 2. `disks`: `copies_go_together` 1. `rot`: `cluster_settles` 213, `nodes_stay_up` 2, `replicas_converge` 1, and no backup was checked: a port was taken |
| `e170e62` | 114202: the 23 profiles that the first form lacks, without `upgrade`. `last_copy`, `heavy`, `busy` and `cramped` had `--seconds 100` | 15 to 138 | 1,721,094 | 479 | 3 | `last_copy`: `claims_see_synced` 96, `removals_hold` 12, `copies_go_together` 5, `counters_add_up` 3. `majority_orders` 7 in `stale`, and 1 each in `busy` and `cramped`. `heavy`: `copies_go_together` 1 |
| `e170e62` | 114201: the audit's first form, with its 13 profiles and `--seconds 100`; 240 for `members` and `moves` | 15 to 138 | 1,159,951 | 306 | 25 | `late`: `late_copy_takes_nothing` 7, `removals_hold` 2. `holes`: `majority_orders` 3, `copies_go_together` 1 |
| `823a3cc` | 103069: `mixed`, `crashes`, `cuts`, `disks`, `wiped`, `clocks`, `members`, `power` and `backups`, with `--seconds 45` | 41 to 130 | 472,275 | 170 | 0 | `copies_go_together` 1 each in `mixed` and `clocks`, both traced to a full token |
| `4531b48` | 79204: `mixed_moves`, `words_rot`, `snapshots` and `vouched` | 70 to 165 | 207,668 | 81 | 9 | none |
| `4531b48` | 79203: `busy`, `rot`, `mixed`, `disks`, `moves`, `power`, `full`, `backups`, and `upgrade` from `c538134` | 70 to 210 | 679,680 | 167 | 0 | `upgrade`: `copies_go_together` 3 |
| `4531b48` | 79202: `mixed`, `power`, `full` and `words`, with and without moves; `power_disks`, `full_disks`, `clock_disks`, `clock_moves`, `words_rot`, `rot`, `holes`, `wiped`, `last_copy`, `backups`, `churn`, `hours`, `outage`, `secured`, `stale`, and `upgrade` from `c538134` | 35 to 210 | 1,489,002 | 495 | 3 | `last_copy`: `claims_see_synced` 111, `removals_hold` 14, `counters_add_up` 4, `copies_go_together` 2. `holes`: `majority_orders` 11, `copies_go_together` 1. `words_rot`: `copies_go_together` 4. `errors_justified` 4 in `upgrade`, and 1 in `stale`. `rot` fails: a backup reported a loss that the record does not show |
| `4531b48` | 79201: the audit's first form, with its 13 profiles and `--seconds 75` | 30 to 160 | 893,550 | 190 | 36 | `late`: `late_copy_takes_nothing` 4, `removals_hold` 2. `holes`: `majority_orders` 6. `copies_go_together` 1 each in `disks`, `cuts` and `holes` |
| `c538134` | 68103: `rot` twice more, to trace its failure | not kept | 169,189 | 47 | 0 | Both fail in the same way |
| `c538134` | 68103: `disks`, `rot`, `members`, `crashes`, `cuts`, `wiped`, `snapshots`, `vouched` and `clocks`, with `--seconds 80` | 75 to 135 | 613,003 | 151 | 45 | `copies_go_together` 1 each in `cuts` and `rot`. `rot` fails: a backup reported a loss that the record does not show |
| `c538134` | 68102: the 23 profiles that the first form lacks, without `upgrade` | 27 to 182 | 1,620,267 | 499 | 4 | `last_copy`: `claims_see_synced` 153, `removals_hold` 12, `copies_go_together` 3, `counters_add_up` 3. `full`: `scripts_exact` 1: the audit's mistake |
| `c538134` | 68101: the audit's first form, with its 13 profiles and `--seconds 75` | 27 to 182 | 763,154 | 177 | 37 | `late`: `late_copy_takes_nothing` 9, `removals_hold` 4. `holes`: `majority_orders` 8. `copies_go_together` 1 each in `cuts` and `holes` |
| `6b2787d` | 53478: `mixed`, `disks` and `crashes`, with `--seconds 40` | 30 to 40 | 153,335 | 45 | 0 | none |
| `7f47d24` | 53477: `mixed`, `rot`, `full_disks`, `wiped`, `crashes`, `cuts`, `busy`, `clocks` and `members` | 35 to 90 | 639,691 | 139 | 0 | `copies_go_together` 1 each in `cuts` and `busy` |
| `fad6fc3` | 53476: `last_copy`, `disks`, `rot`, `mixed`, `mixed_moves`, `backups`, `wiped` and `power_disks` | 90 to 135 | 455,185 | 175 | 1 | `last_copy`: `claims_see_synced` 122, `removals_hold` 16, `copies_go_together` 5, `counters_add_up` 3. `rot` fails: a backup reported a loss that the record does not show |
| `59c09ab` | 53475: `last_copy`, `disks`, `rot`, `mixed`, `vouched`, `snapshots`, `words_rot`, `crashes` and `wiped` | 25 to 135 | 422,055 | 134 | 5 | `last_copy`: `claims_see_synced` 16, `removals_hold` 1, all in two claims within 2 s of the empty disk's start. This commit had a fix for that bug, which was later undone |
| `c27c944` | 53475: `last_copy` | 55 to 70 | 59,257 | 9 | 2 | `claims_see_synced` 115, `removals_hold` 10, `copies_go_together` 5, `counters_add_up` 5 |
| `c27c944` | 53474: `mixed`, `full` and `words`, with and without moves; `power`, `power_disks`, `full_disks`, `clock_disks`, `words_rot`, `backups`, `churn`, and `upgrade` from `5b39d95` | 25 to 70 | 1,044,163 | 339 | 1 | `words`: `copies_go_together` 3. A first start of `power_disks` lacked a file of the audit's, and sent nothing |
| `c27c944` | 53473: the audit's first form, with its 13 profiles and `--seconds 90` | 40 to 90 | 921,137 | 211 | 26 | `disks`: `majority_orders` 225: a waiting node; `errors_justified` 1. `late`: `removals_hold` 10, `late_copy_takes_nothing` 3. `holes`: `majority_orders` 20. `copies_go_together` 1 each in `cuts`, `vouched` and `holes` |
| `5b39d95` | 40771 and 40772: 35 profiles, of which 31 were clean. The failures were matched to known issues by their symptoms, and not traced | not kept | 1,291,414 | 650 | 5 | `late`: `late_copy_takes_nothing` 2, `removals_hold` 2. `holes`: `majority_orders` 5. `copies_go_together` 2 each in `holes` and `heavy`. `rot` fails: its backup exited with 3 |
| `832a867` | 105: `moves`, `mixed_moves`, `words_moves`, `power_moves`, `wiped` and `rot` | up to 285 | 359,964 | 167 | 0 | `rot` fails: a backup reported a loss that the record does not show |
| `832a867` | 104: `members`, `power_moves`, `full_moves`, `clock_moves`, `full_disks` and `backups`. `churn` was not judged: see below | up to 285 | 323,844 | 142 | 0 | `full_disks`: `nodes_stay_up` 1: a full disk; `replica_keeps` 2: the audit's mistake |
| `6a9036e` | 104: `rot`, `wiped`, `disks`, `mixed`, `snapshots`, `vouched`, `words`, `words_rot`, `power_disks`, `clock_disks`, `moves`, `mixed_moves` and `words_moves` | 35 to 265 | 694,495 | 354 | 32 | none |
| `c38bba9` | 93: `busy`, `heavy` and `cramped`, with `--seconds 40` | 70 to 150 | 303,186 | 46 | 0 | `heavy`: `copies_go_together` 1 |
| `2ecac39` | 92: the other 16 profiles, and `rot` again | 80 to 260 | 1,069,005 | 302 | 0 | `late`: `removals_hold` 4, `late_copy_takes_nothing` 3. `copies_go_together` 5. Starved: `majority_orders` 12, in `busy`, `heavy`, `stale` and `cramped`, and `edits_accepted` 1 in `clock_moves` |
| `4059b0d` | 91: the 20 profiles with most harm to disks and most moves, with `upgrade` from `57ba3db` | 80 to 390 | 1,091,901 | 463 | 31 | `mixed`: `copies_go_together` 1. `moves`: `errors_justified` 2: starved. `upgrade`: `majority_orders` 4: starved |
| `57ba3db` | 87: `words_rot` and `words_moves`, with `--seconds 150` | 150 to 190 | 208,203 | 158 | 1 | none |
| `57ba3db` | 85: `cramped` twice more, the second time with 1,024 MiB | 90 | 255,750 | 32 | 0 | In the second, `answers_in_time` 43 and `edits_accepted` 19: long items |
| `57ba3db` | 85: `backups`, `churn`, `cramped`, `hours`, and `upgrade` from `861fd06` | 110 to 330 | 477,585 | 75 | 0 | `cramped`: `majority_orders` 8, `errors_justified` 6: long items. `upgrade`: `majority_orders` 4: starved; `copies_go_together` 5, all by tokens of the older build |
| `57ba3db` | 84: `members`, `outage`, `secured`, and `power`, `full` and `mixed`, with and without moves | 110 to 330 | 486,076 | 200 | 0 | `power_moves`: `edits_accepted` 5: starved |
| `57ba3db` | 83: the audit's first form, with its 13 profiles | 110 to 330 | 744,355 | 181 | 23 | `late`: `late_copy_takes_nothing` 12, `removals_hold` 2. `holes`: `majority_orders` 37, `copies_go_together` 5. `moves`: `edits_accepted` 2: passed on. `disks`: `replica_keeps` 1: the audit's mistake |
| `57ba3db` | 82: `words`, `stale`, `power_disks`, `full_disks`, `clock_disks`, `clock_moves` | 75 to 150 | 559,620 | 231 | 0 | none |
| `57ba3db` | 71: `busy` and `heavy`, on a tmpfs | 125 to 150 | 239,041 | 32 | 0 | `heavy`: `majority_orders` 10: starved; `copies_go_together` 4 |
| `57ba3db` | 81: `busy` and `heavy` | 20 to 80 | 337,851 | 39 | 0 | `copies_go_together` 4. `busy`: `majority_orders` 1, while all five disks took up to 0.7 s for an add |

Unless a row says otherwise, `57ba3db` had `--seconds 100`, the commits up to `832a867` 80, and the later ones 60. The present rules find the same in the records of seed 83 as the first form did.
The audit's mistake there: a node answered an add just before it was killed, and the client read that answer after the disk had been swapped. So the rule looked for the add on the wrong disk.
It made the same mistake twice with seed 104, where the answers to an add and to a read were read 9 and 8 ms after the swap.

With seed 104, a paused node in `churn` got SIGHUP when the program that had launched the run was ended. The cluster was not seen to come to rest after that,
and the run was stopped at 330 s, unjudged. It is not in the counts. Seeds 104 and 105 ran 19 profiles to their end, and none with long cuts or busy lists.

### The runs on `256f2ee`

No rule was changed, and each profile but `rot` ran once. The other 15 profiles and the self-test did not run. Two profiles at a time shared six cores of a busy machine.

| Failure | What the record shows |
|---|---|
| `rot` | While central was down, a node that was not the audit's took its HTTP port for 30 s, and answered `no_replica`. Central's two starts ended with "Address already in use", and all 216 violations came after the first. The runs that began later had a network namespace of their own |
| `edits_accepted` in `clock_moves` | Three edits at two nodes got `unknown` after 4.8 to 4.9 s, with no fault, 31 to 35 s after the last heal. Threads waited for a core for up to 94% of a second, but about 980 other edits of those seconds took at most 1.1 s. That looks like "Passed on", although the one known way to lose such a frame is closed. **Not traced** |
| `late` | Each of the nine missing edits follows a plain `set` or `remove` that came after its repeat. The items of the three returns had such a pair too |
| `copies_go_together`, outside `upgrade` | In all five, the edit went to two nodes. The removal's token named the full 24 edits of others, and not that one |
| `copies_go_together` in `upgrade` | Both came before the upgrade, on `861fd06`, whose tokens name no edits |
| `majority_orders` in `holes` | All four got `unknown` in the last cut, with a bare majority and a damaged store |
| `majority_orders` in `upgrade` | A claim with `sync: all` got `unknown`, 43 s after the heal. A thread waited for a core for a whole second, and one ran for up to 49%. Two items had some 2,700 changes each. That fits a starved machine together with long items, but is **no proof** |

### The runs on `e170e62`

Its product code is that of `823a3cc`. No rule was changed, and each profile ran once; `upgrade` did not run. The self-test passed, with seed 114203.
The machine was busy with other work, and after the first eight minutes two profiles at a time shared six of its cores. No failure is of a new kind.

| Failure | What the record shows |
|---|---|
| `last_copy` | All 116 answers fell in the two cuts, and named only the peer with the last copy. Each missed edit was acknowledged by the harmed region before its disk was changed. The three of counters do not tell which edits they missed |
| `late` | All nine follow a plain `set` or `remove` that came after its repeat. Of the seven missing edits, two were seen to return. The other five met another removal or `set` within about a second |
| `copies_go_together` in `holes` and `heavy` | In both, the add went to two nodes. The removal's token named the full 24 edits of others, and not that add |
| `majority_orders` in `holes` | All three got `unknown` in the last cut, with a bare majority and a damaged store |
| `majority_orders` in `busy` and `cramped` | Starved: a thread waited for a core for a whole second, and none ran for over 18% of one |
| `majority_orders` in `stale` | Four got `unknown` and three `no_majority`: five before any disk was harmed, and two 7 s after a long pause. Threads waited for a core for up to 88% of a second, and ran for up to 49%. Two items had some 3,500 to 4,200 changes each, a tenth of them sent to two nodes. That fits a starved machine together with long items, but is **no proof** |

### The runs on `4531b48`

No rule was changed for them. Of the 37 profiles, all ran but `heavy` and `cramped`; six ran only in the audit's first form. A first start of seed 79202 lacked a file of the audit's, and sent nothing.

| Failure | What the record shows |
|---|---|
| `copies_go_together`, outside `last_copy` | In all 11, the add went to two nodes, and the removal's token named the full 24 edits of others |
| `late` | Each of the four missing edits follows a plain `set` or `remove` that came after its repeat. The items of the two returns had such a pair too |
| `holes` | All 17 fell in the last cut, with a bare majority and a damaged store. One got `overloaded`, the others `unknown` |
| `last_copy` | Each missed edit was acknowledged by the harmed region, and each answer named only the peer with the last copy. The four answers of counters are from the same cuts, and name the same peers |
| `rot`, with seed 79202 | All five nodes reported lost edits, and the backup exited with 3. No rule found an edit missing, and no session was lost. Logs had rotted three times, and stores four. **Not traced:** the nodes' logs do not say which edits they mean |
| `stale` | **New.** South started behind a cut, on a disk that was 80 s old. It gave out a token, and took a decrease with `only_seen` and that token. Nine seconds later, just after the heal, central answered the repeat with `token_too_old`, though the first copy had been acknowledged. No quantity was found wrong. Likely the token covered only a part of what central had summed. A script with one item and 61 adds showed it again, also for an edit that was no repeat |
| `upgrade`, with seed 79202 | Four operations with `sync: all` got `not_all_heard` with no fault, 43 s after the upgrade. East took up to 3.5 s then for edits of some lists, and 10 ms for others. A thread waited for a core for 91% of two of those seconds, and one ran for up to 78% of a second. Two items had some 3,000 changes each. That fits a starved machine together with long items, but is **no proof** |

### The runs on `c538134`

The four violations of `copies_go_together` outside `last_copy` were traced to full tokens. Those in `holes`, `last_copy` and `late` fit the causes above, though the four returns in `late` were matched only by their symptom.

**The audit's mistake in `scripts_exact`.** The fifth of a device's nine edits got `disk_full` 99 times, and a broken connection once. It was then given up, and never took effect.
The other eight make 11, which every node showed. But `check_value` allows for an edit in doubt only at the end of a script, and not in its middle. The rule has not been changed, so it can object like this again.

**The reported loss in `rot`.** In two of the three runs, a node had been cut off alone just before its log and store rotted, so the loss may be true. In the third, the report began within about 2 s of a restart with only single rotten pages,
when no edit was on one harmed disk alone. That one is very likely false, and is not explained. 68 more rounds of single pages brought no report.
Four more runs of that seed, which are not in the table, [showed two false alarms and one true loss](bugs/salvaged-edits-out-of-order.md).

**A separate load**, with checkers of its own, found no wrong answer and no loss: 18 runs (seeds 101 to 118) and 2,602,313 attempts over HTTP, on 1, 2, 3, 4, 5 and 7 regions. Its scripts are not in this repository.

- The faults were kills, stops, pauses, losses of power, cuts of up to 40 s, also of single links and one way, emptied disks, moves, and enough restarts to retire origins.
- One checker judged order, winners, tokens, `sync`, stamps and watches. Two held each roaming session against an exact model, with repeats, numbered and late edits, joined tokens, counters, and 25,000 objects in 64 MiB.
- Seed 116 was never seen to come to rest, by a mistake: the script took one node's name for another's. Seed 118 is the mended run.

### Earlier runs

All of these failed. The machine was overloaded in most.

| Commit | Seeds | Requests | Faults | Losses excused | Violations |
|---|---|---|---|---|---|
| `616c192` | 71 again; only `busy`, on a quieter machine | 215,191 | 8 | 0 | `copies_go_together` 3 |
| `616c192` | 71, `--seconds 100` | 1,715,255 | 469 | 49 | `late_copy_takes_nothing` 4, `removals_hold` 4, `copies_go_together` 3. `holes`: `majority_orders` 20. `busy`: `majority_orders` 16, `edits_accepted` 7. `heavy`: `errors_justified` 1 |
| `06000ae` | 61 to 63; only `rot`, `--seconds 90`, and more tokens tried at the end. Seed 64 found a port taken | 334,354 | 70 | 0 | With seed 63: [a false alarm of lost edits](bugs/false-alarm-of-lost-edits.md). With seed 61 the alarm was true: edits had died with their only disk, of kinds that the count of losses leaves out |
| `f494430` | 61, twice more; only `rot`, `--seconds 100` | 195,141 | 52 | 0 | Once, a backup reported a loss that the record does not show |
| `f494430` | 61, `--seconds 100`; `rot` twice | 1,420,090 | 503 | 42 | `late_copy_takes_nothing` 4, `removals_hold` 5, `copies_go_together` 6, `majority_orders` 6 |
| `12a2187` | 58; only `cuts` and `ageing`, `--seconds 100` | 172,700 | 26 | 0 | `copies_go_together` 1 |
| `84af3c3` | 57; only `rot`, `power`, `full`, `mixed_moves` and `disks`, `--seconds 150`. `mixed` found its ports taken | 582,120 | 223 | 38 | `copies_go_together` 2. And in `rot`, [a `set` that took nothing](bugs/remove-in-a-hole.md), which broke that rule and `removals_hold` once each. Fixed in `8dc26b5`, but for a second restart |
| `4cb38d0` | 56; only `rot`, `mixed`, `power`, `cuts`, `late` and `busy`, `--seconds 120` | 564,792 | 153 | 0 | `copies_go_together` 12, `late_copy_takes_nothing` 6 |
| `4cb38d0` | 54; only `heavy`, `--seconds 60` | 156,760 | 30 | 0 | `copies_go_together` 14, `majority_orders` 4 |
| `861fd06` | 52 and 55; only `power`, `busy` and `mixed`, to see that they can fail | 375,463 | 122 | not kept | `copies_go_together` 6, `edits_accepted` 3, and `no_false_damage` 1 after a failed sync. Also `errors_justified` 44, by the audit's mistake: it had made a write fail for want of room, and forgot that |
| `23ca281` | 54; only `heavy`, `--seconds 60` | 169,240 | 8 | 0 | `majority_orders` 481, `answers_in_time` 159, `edits_accepted` 18, `cluster_settles` 1, `copies_go_together` 9 |
| `23ca281` | 53; only `mixed`, `mixed_moves`, `full`, `full_moves`, `power` and `secured`, `--seconds 200` | 725,686 | 306 | 0 | `copies_go_together` 3, `minority_refuses` 5. By the audit's mistake, `strangers_refused` 1 |
| `23ca281` | 52; only the newer profiles, without `heavy`, `--seconds 70` | 589,199 | 176 | 1 | `copies_go_together` 2. By mistakes in the new profiles, `minority_refuses` 10, `strangers_refused` 8, `backups_complete` 1 |
| `23ca281` | 51, `--seconds 100` | 1,009,594 | 232 | 7 | `late_copy_takes_nothing` 9, `removals_hold` 4, `copies_go_together` 8, `majority_orders` 11 |
| `23ca281` | 41; only `snapshots`, `vouched`, `moves`, `outage`, `disks` and `wiped`, `--seconds 100` | not kept | not kept | not kept | `copies_go_together` 1 |
| `d29d969` | 31, `--seconds 100` | 713,531 | 226 | 24 | `late_copy_takes_nothing` 11, `removals_hold` 17, `copies_go_together` 7, `majority_orders` 3 |
| `9a7074f` | 21, `--seconds 100` | 1,051,499 | 226 | 109 | lists forked |
| `861fd06` | 11; only `outage`, `crashes` and `disks`, `--seconds 120` | 307,274 | 87 | 39 | `copies_go_together` 5 |
| `861fd06` | 6, 7 | 3.8 million | 951 | 204 | lists forked, and much else |

From seed 11 on, `majority_orders` demands that a restarted node counts six seconds after the rule for rejoining allows it. It used to be excused until the cluster was next at rest.

What they found, besides what is still open:

| Last seen on | Violations | Cause |
|---|---|---|
| `832a867` | `nodes_stay_up` 1 in `full_disks` | [A node on an empty folder exited when its disk filled](bugs/new-node-exited-on-a-full-disk.md) |
| `9a7074f` | Over 20 rules each in `snapshots` and `vouched`, with `one_winner` up to 23 | [Two old disks forked lists](bugs/two-old-disks-forked-lists.md). No list has forked in a run since |
| `9a7074f` | `old_disk_catches_up` up to 75 in `disks` | Two old disks verified each other's reads (case `audit-01`) |
| `861fd06` | `ids_are_remembered` up to 868 in `ageing` | [No claim worked after wrong clocks were put right](bugs/no-claims-after-wrong-clocks.md) |
| `861fd06` | `edits_accepted` 1,439 in `clocks` | A node whose clock was over a day behind refused edits (`audit-03`) |
| `861fd06` | `late_copy_takes_nothing` up to 24 in `late` | The first copy of a removal took later adds for good (`edits-03`). Now they return |
| `84af3c3` | `removals_hold` in `rot` | [A removal in a store's hole took nothing](bugs/remove-in-a-hole.md) |
| `23ca281` | `majority_orders` 481 and others in `heavy` | [Collections held up other lists](bugs/collection-held-up-other-lists.md) |
| `23ca281` | `minority_refuses` 5 in `mixed` and `secured` | [A waiting node closed connections without saying so](bugs/waiting-node-closed-connections.md) |
| `06000ae` | A backup exited with 3 in `rot` | [A false alarm of lost edits](bugs/false-alarm-of-lost-edits.md) |

Six `no_majority` on `f494430` came after over 3 s on an overloaded machine, and were never traced.

# The audit of an older commit, on 35 machines

**All that follows is of `1cca66e` and earlier commits.** It has not been repeated since, and its clean last round missed bugs that the runs above found.

## What was run

Three clusters ran side by side on 35 machines of 3 cores, with TLS, credentials and the demo's round trips.

| Cluster | Nodes | Its own faults |
|---|---|---|
| power | 10 | full disks. No disk loses anything, so nothing is excused |
| disks | 10 | old, empty and damaged disks, a disk that comes back late, and clocks 2 to 5 hours wrong in one or two regions |
| members | 10, then 15 | nodes that join, leave and return |

All three also had, at the same time: real losses of power, of one machine or of all; kills, crash loops, stops and
pauses; and cuts in thirteen shapes, among them one-way, flapping, a star, and three regions joined through one. Slow
disks and lossy networks fell on two clusters each.

Two generators for each cluster, on machines of their own that no cut touched, sent the peak's mix at scale 0.018 each,
on only 27,000 lists each. 400 more sessions on each competed, roamed and retried. **Every attempt was recorded and went
through `trellis check`**, and the benchmark's ledger judged the peak's share as well. A retry is an attempt of its own.

Since the rehearsals, each cluster also had 80 sessions on counters and 20 watches, both over HTTP. From rehearsal B on, every
second generator had longer lists, of up to 1,000 items.

| Round | Commit | Attempts | Ended in an error | Faults | Violations | Report |
|---|---|---|---|---|---|---|
| 1 | `320d07d` | 122,321,173 | 9,881,157 | 515 | **2,691**, of one cause | [JSON](reports/audit-round-1.json) |
| 1b: `disks` only, no loss of power | `47f92dc` | 24,745,154 | 814,418 | 91 | 0 | [JSON](reports/audit-round-1b.json) |
| 2 | `851c38e` | 124,710,365 | 12,518,508 | 519 | **1**, of stamps | [JSON](reports/audit-round-2.json) |
| Rehearsal A: `power` | `ee5c129` | 28,800,727 | 2,253,542 | 109 | 0 | [JSON](reports/audit-rehearsals.json) |
| Rehearsal B: `disks`, `members` | `d0deb70` | 52,263,278 | 4,177,885 | 198 | 0 | the same |
| Rehearsal C: `power` | `f5fb7d8` | 21,938,481 | 1,478,451 | 74 | 0 | the same |
| **3** | `1cca66e` | 127,622,907 | 11,105,839 | 530 | **0** | [JSON](reports/audit-round-3.json) |

Each had seeds of its own, and none was repeated. In round 3 the peak's mix alone was 103.9 million operations, and the ledger had no
objection. Four more faults were drawn but not done in full, and are not counted.

No node fell over. Every cluster came back by itself, and `trellis status --verify` then found no difference.

## What it found

**1. A damaged store hid edits for some seconds** (round 1). A node started on a disk with flipped bits and took edits.
Under a second later it found the damage, and set its store aside. While it filled again from its peers, the edits that
it had just acknowledged did not show, yet it answered reads and counted as heard:

    125.15 s  east-1   add all-65001-0 14838820     acknowledged
    125.38 s  east-1   "the object store is damaged … starting again without it"
    127.40 s  south-1  claim, sync = all            won, on a list without that item
    133.97 s  south-1  read                         the item is there

The edits that were followed came back within 11 s. An add that was retried in that time was bought twice. With those
four discoveries noted as second losses of the disk, the same histories are clean, so there was no other cause.

Fixed in `0d03d44` and `c37e024`. Round 1b aimed at it, and had five such discoveries.

**2. Waits were slow to settle after overload** (round 1). At 3.3 times the best rate, 81% of that rate still succeeded, in
122 MiB, and failures ended 2 s after the load did. But the slowest waits took 16 s to be normal, against a target of 5.
At 2.0 times, it was 89% and 1 s. One run each, on one machine of 5 cores ([JSON](reports/audit-overload.json)).

**3. A stamp was older than its request** (round 2). Once in 4 million outcomes, on a node that had been up for 2.5 s:

    64.724 s to 64.800 s  central-1  claim on one list    stamp 64.736 s
    64.800 s to 65.420 s  east-2     claim on another     stamp 64.725 s

Its other stamps put east-2's clock 18 ms behind the client's, and 30 ms behind central-1's, which is at the limit of the promise.
But this one was 75 ms behind, so it seems to come from a reading of the clock that was 57 ms old. No verdict depends on a stamp.
Fixed in `e6024d8`, and not seen since.

**4. A refusal can be slow just after a restart** (round 2). In its first two seconds behind an old cut, a node
took up to 1.5 s to say `no_majority`, where 1 s is promised. Fixed in `6a38e69`. In round 3 only paused nodes were slow to say it.

**5. `sync: all` had an exception** (mended since: [a replaced node counts](succession.md#the-old-tenants-edits) until it has handed over or is declared destroyed).
It was found by reading the guarantees and not by a run. Once a silent node had been replaced, which by
default takes ten minutes, a claim could win without an edit that only that node's disk held, and nothing in the answer said so.

**6. Some connections of a healthy node stalled for a second or two** (round 3; open, cause unknown). Three times, on two nodes of
`disks`, some connections got no answer for 1.00, 2.00 and 1.00 s, while others to the same node were answered in 3 ms. Twice it hit both
generators at once. 33 edits took over a second, and all succeeded. The whole seconds suggested a thread that missed its wake-up,
but the store's authors say that one thread serves all connections on such a machine. So it may have been the network. In rehearsal A, one add at its own replica had no answer in 2.6 s; that is unexplained too.

**7. The Rust client gives an edit up too soon** (round 3; mended since: an edit now waits for a replica until its deadline). All nodes of `members` had just lost power. The first that one generator
reached again was leaving, and said `no_replica`. The client still took the others for dead, so it failed 287 edits after that one attempt,
with its ten seconds unspent. They were refused, and had no effect.

**8. An edit that is passed on can wait for a cut** (round 3). At a node that does not hold the list, 816 edits took over a second
during or just after a cut, and most ended in `unknown`. Most were in `members`, where it is not known which node held what, so there
the passing on is presumed.

**9. Two things seen at the end of round 3**, in `members`, and not explained. A node that had not been up for a whole minute in
eleven held 1,021 MiB of disk where the others held 110; it had given that back 102 s after its last start. And while two `status --verify` ran,
three nodes showed as taking no claims. Half a minute later all did.

**Two false alarms.**

- A new rule of the checker, that a replica never says `no_replica`, objected 45,172 times. All 22,375 that were traced came
  from a node that had been asked to stop, which is allowed. The rule was dropped. It is back since the rehearsals, with just that exception.
- The ledger objected 32 times in round 1 and 475 in round 2, only in the cluster whose members changed. The first were traced on
  all eight lists, the second on the three among its first examples. It takes a region for one replica.
  While a shard moves, a region has two, or its node passes requests to another region. The checker allows for that, and
  found the same attempts clean. So with moving shards, **a read without a token may lack an edit just made in the same region**.
  The ledger has since been taught to go by the node, and to follow the map.

## Each promise

| Promise | Checked by | Times, in round 3 | Broken in round 1 | In 2 | In 3 |
|---|---|---|---|---|---|
| An acknowledged edit survives, also a loss of power | `edits_survive` | 7,089,447 | 687 | 0 | 0 |
| An edit counts once; a remove holds; nothing is invented | `edits_count_once`, `removals_hold`, `nothing_invented` | 249,770,622 | 1,618 | 0 | 0 |
| Replicas end identical | `replicas_converge` | 692,910 | 0 | 0 | 0 |
| One order, which respects real time | `one_order`, `stamps` | 18,018,650 | 0 | 1 | 0 |
| One winner; exactly once | `one_winner`, `exactly_once` | 9,278,163 | 0 | 0 | 0 |
| Outcomes never change | `outcomes_never_change` | 166,952,231 | 0 | 0 | 0 |
| A claim sees its session | `claims_see_session` | 1,614,781 | 0 | 0 | 0 |
| A claim sees what `sync` says, and what earlier ones saw | `claims_see_synced`, `claims_see_earlier` | 2,924,572 | 194 | 0 | 0 |
| A minority orders nothing; `unheard` is true | `minority_refuses`, `unheard_is_true` | 335,713 | 0 | 0 | 0 |
| A read covers its token | `reads_cover_token` | 65,578,510 | 0 | 0 | 0 |
| Reads reflect results | `reads_after_results` | 124,604,392 | 192 | 0 | 0 |
| Refused means never | `refused_means_never` | 1,456,945 | 0 | 0 | 0 |
| No edit is refused for a cut, nor a read for a full disk, nor a claim for a clock | `errors_justified` | 11,105,839 | 0 | 0 | 0 |
| A watch never goes back, and ends on the final list | `watches`, then the rules for reads | 288,695 events | | | 0 |
| A take gets what it sees and no more; a reset gets all of that | `counters` | 172,105 | | | 0 |
| A counter keeps the promises of a list | `counters` | 960,956 attempts | | | 0 |
| No request waits over 5 s | counted | all | 1 late | 2,690 late | 119 late |
| A minority refuses within 1 s | counted | 64,383 | 128 late | 4,316 late | 262 late |

`scripts/machines/counters` gives each counter one add of each power of three, so every value tells which adds count. It excused 108
acknowledged adds, all in `disks`, that were missing and had been made in the 30 s before a disk was lost. That the check can fail is a case of
`scripts/contract`: ten lies about a real run are each caught, and so is a real loss of adds that it is not told of.

### What was late, or given up

Late answers are not counted as violations, since nodes were paused and lost power meanwhile. In round 3, `scripts/machines/trace` matched
each with the faults of its node by time. That shows a likely cause, and is no proof.

| In round 3 | How many | Met by |
|---|---|---|
| Answers after 5 s | 119 | a pause, all |
| Not refused by a minority within 1 s | 262 | a pause 141, a lossy network 69, a kill or loss of power 17; 35 were passed on and got `unknown` within the second |
| Edits that took over 1 s | 43,640 | a slow disk 41,362, a pause 1,364, a cut 816 (see 8), other faults 65, **nothing 33** (see 6) |
| Edits of the peak's mix that were given up, of 25.9 million | 287 | see 7 |
| Edits that failed in the competing sessions, which ask one node only | 45,290 | `disk_full` 42,630, up to 3 s after there was room; `no_replica` 2,325, at a node that was stopping or passing on; `unknown` 335, all by a fault |

Rounds 1 and 2 gave up 271 and 4,754 edits of the peak's mix. Their histories were not kept, so those stay untraced. The rehearsals gave up none.

### By hand

`scripts/contract target/release/trellis` tries the rest against the demo. Its 21 cases pass on `1cca66e`: each row of the
tables of concurrent edits and of verdicts; `invalid` in some fifty forms, `not_found`, `id_reused`, `id_expired` and `too_large`; an id in the
last seconds of its hour; refusals within a second; `unverified`; a restart among three regions, and vouching; `session_lost` after a wiped
node returns; a disk that returns late; watching; clients that never read; counters; backup and restore; and each right of a credential.

**Not checked here:** that a failed sync stops the node; replacing a dead node after `replace_after_s`; the Python and
TypeScript clients; backups under faults; a retried add to a counter; whether `behind`, `no_majority` or `unheard` was needed; anything that takes
over 14 minutes, or more data than fits in memory. Stamps are not held to real time where clocks were wrong, nor between generators. Less is demanded where members
change, since it is not known which replica answered, and in `disks`, where 3.8 million edits might have been lost with a disk and so had to
show only once a token or a claim covered them. A cut was never allowed to part a client from a node.

## On the new lattice and claims

All 40 profiles ran on `3aa8055` with seed 937004, and 2,988,719 requests. Seven failed. None showed a second winner, a fork or a doubled edit.

| Profile | What failed |
|---|---|
| `hours` | A claim won 21 where 22 were due, with cuts as the only faults. A decrease seems to have taken a later add, after edits were resent with `answered`. [Found since](order-of-edits.md) |
| `mixed`, `lossy_disks` | One `session_unreachable` each, after resending. [Found since](order-of-edits.md#a-resent-session-was-still-told-session_unreachable) |
| `secured` | 15 breaches of `majority_orders` within 0.7 s, with four regions connected. A second run had 26. The cut was a chain, and central's only way led through south, which [waited on an empty disk](bugs/waiting-node-relays-nothing.md). With that fixed, a third run was clean |
| `stale` | A stray signal woke a paused node early. With that time corrected, the record is clean. Not run again |
| `last_copy`, `holes` | Their known issues: 90 wrong answers, and 31 stalls |

One of its rules demands less than the guarantees: a checkout whose outcome stays unknown excuses every later missing add.

The three mends of the audit (`cd78718c`, `37691e19`, `29bae1f9`) were then read by a model that had not written them. Each still demands all that is promised.
