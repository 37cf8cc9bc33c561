# Checks of the first design

What the checks gave with [the first lattice](lattice.md) and [claims by holds](one-round-trip.md), which are gone. [Testing](../docs/testing.md) has today's results.

## 100,000 seeds

In the narrower world of `1cca66e`, seeds 100,000 to 199,999 were clean ([counts](reports/simulation.json)). Each is a cluster of 1 to 10 nodes under a storm of its own.

| | |
|---|---|
| Requests answered | 62,416,126 |
| Faults drawn, of 25 kinds | 2,426,282 |
| Starts of a node | 1,350,455 |
| Disks emptied, damaged or swapped for an old one | 245,573 |
| Seats moved; nodes replaced | 18,568; 6,891 |
| Operations ordered in one round trip; offers recovered by a new leader; holds adopted after a restart | 4,253,129; 254,125; 289,817 |
| The rarest path that replicas count, `unsalvageable_edits` | 2,872 |

So were seeds 0 to 99,999 on `05ecb5f`, and 200,000 on `3f6b92c`. A run of 100,000 before those failed one seed, on a bug that is
now mended. Bugs that rare are probably left.

## Each promise

The counts are of the run above. [The older audit](audits.md#each-promise) has its own. Files are in `crates/cli/tests/end_to_end`.

| Promise | Rules of `trellis check` | Times | Also |
|---|---|---|---|
| An acknowledged edit survives, and reaches everyone | `edits_survive` | 2,854,973 | the log's crash tests; `restarts.rs`, `disks.rs` |
| An edit counts once; what was removed stays away | `edits_count_once`, `removals_hold`, `nothing_invented` | 28,400,739 each | laws; `ids.rs`, `concurrent.rs` |
| Any replica takes edits; every error has its cause | `errors_justified` | 12,286,626 | `partitions.rs`, `limits.rs` |
| The same edits give the same list | `replicas_converge` | 961,024 | laws; equal turns must have equal states inside |
| One order, which respects real time | `one_order`, `stamps` | 76,049,641 | models; no term may have two leaders |
| One winner, exactly once | `one_winner`, `exactly_once` | 36,546,139 | models; `ordered.rs` |
| Outcomes never change | `outcomes_never_change` | 58,547,657 | models; `disks.rs` |
| A claim sees its session, earlier claims, and what `sync` says | `claims_see_…`, `unheard_is_true` | 12,099,036 | `tokens.rs`, `partitions.rs` |
| A minority refuses; refused means never | `minority_refuses`, `refused_means_never` | 5,317,003 | 13,327 refusals timed at under 1 s |
| Reads cover their token, and reflect results | `reads_cover_token`, `reads_after_results` | 21,088,846 | `tokens.rs`, `watches.rs` |
| Any connected majority keeps ordering | | 28,065 | demanded while the rest stays broken, on the conditions given above |
| No request waits over 5 s; a healed cluster comes to rest by itself | | every seed | |
| `session_lost` comes once a disk is known to be gone | | 13,748 given | stories; `disks.rs`, `members.rs` |

## Bugs found

| By | What |
|---|---|
| Seeds | 29 at first, nearly all kept as stories: [the list](simulation.md#bugs-found). [More came later](bugs/README.md). The worst gave one turn two outcomes, when a new leader had to read a list from its store. Another let a catch-up skip a list. |
| Restating the rules for the models | six: [the list](model-checking.md#what-was-found) |
| The older audit | a damaged store hid acknowledged edits for some seconds: [the account](audits.md#what-it-found) |
| Fuzzing | five, each needing a peer that lies or damage that keeps its checksum: [the list](#what-fuzzing-found) |
| End to end | a session got `behind` for ever, not `session_lost`, if its node came back empty and without that shard |

## Planted mistakes

On `c538134`, 84 of the 87 patches were caught without any seed. **`vouch-for-any-heir` was not, and has no test that catches it.** Another has since got a test. The third no longer broke its rule, which had moved, and was aimed anew. Those two are caught on `823a3cc`, where the rest were not run again. Run the script after any change to the protocol: stories have
stopped failing before, with nothing else to show it.

The table is of the 18 patches that there were on `1cca66e`. All were caught; 4 of them only by a story that was written for the purpose.

| Mistake | Seeds that failed | Stories | Mostly caught by |
|---|---|---|---|
| Answer before the sync | 31 | 5 | `check`: `claims_see_synced` |
| Keep the origin across restarts | 97 | 7 | `check`: `reads_cover_token` |
| Vote from an old disk | 11 | 1 | two replicas agreed on different states |
| Step on `merged` | 174 | 6 | two replicas agreed on different states |
| Skip the gather | 104 | 5 | `check`: `claims_see_synced` |
| Forget an id | 246 | 2 | `check`: `exactly_once` |
| Ignore a token | 214 | 11 | a token went back |
| Drop changes without catching up | 190 | 11 | idle replicas keep talking |
| Adopt no holds | 11 | 1 | an entry skips a turn |
| Believe a crawling relay | 0 | 1 | its story |
| Count holds of an earlier life | 0 | 1 | its story |
| Decide with three witnesses | 2 | 0 | `check`: `one_order` |
| Hold before applying | 1 | 1 | replicas did not converge |
| Ignore the digest of lives | 4 | 4 | idle replicas keep talking |
| Never touch strays | 0 | 1 | its story |
| Recall nothing | 53 | 3 | an entry skips a turn |
| Send before the sync | 14 | 4 | `check`: `errors_justified` |
| Vote in the adopted term | 0 | 1 | its story |

The checker has about 30 planted mistakes of its own, in a reference store, and the models have about 55. All are caught.

## Large shards

`a_shard_of_production_size_is_too` runs ten real nodes with 16 MiB of memory each. Every read of a store costs 0.5 ms and goes at 4 MB a second.
Two shards hold 39,000 lists of 12 items and 35,000 outcomes each, and one list gets 35,000 more. It needs a C compiler.

| Step | It must | Took |
|---|---|---|
| An empty disk refills over 8 Mbit/s | Receive at most twice the shards' bytes, heartbeats included, and keep its sources | 190 s; 62 MB for 47 MB |
| Another refill is cut off, and four nodes restart, itself too. Shoppers go on from here | End | 244 s |
| A long history is copied from a replica that has just copied it | End | 43 s |
| A node joins in every region at once | End | 349 s |
| Every region is read | Show every acknowledged item and outcome, and pass `status --verify` | 264 s |

The times are of one run on an overloaded machine, which took 20 minutes with the loading.

## What fuzzing found

- A seat's number in a message or record was not bounded, and overflowed a shift.
- A life with a count of zero set replicas announcing new lives to each other without end.
- A shard's base whose commit lay outside its Raft log, or whose generation was about to overflow, caused a panic
  instead of an error.
- A second offer under the attempt of a held one made the leader panic.
- A change numbered zero overflowed a subtraction.

Each needs a peer that has the secret and lies, or damage that keeps its checksum.
