# Where the time goes at full size

## The questions

[Fifteen machines carried 73% of the peak](fourth-peak.md), and what was fixed since has not run at that size. One machine holds an eighth of the lists, and carries under half of the rates. So these need separate machines:

1. Is the whole of `peak.toml` carried for twenty minutes, with every answer right? An operation cost 43 µs, and a node shed calls at half of its cores. With the machines' noise, that asks for 25 servers of 8 cores.
2. How far is each phase from the hardware's limit, what do the machines do meanwhile, and which are last?
3. What do the failures cost at the whole peak, and what gives way first above it?
4. How much do fifteen servers carry now?
5. Do a thousand nodes start, idle cheaply, and replace fifty under load? One machine holds 300.

## The method

`20a18e74`, a profile-guided build with frame pointers. Its profile is from `9788291d`, a few hours older. There were 25 servers and ten generators, all virtual machines with 8 AMD EPYC cores and 32 GiB.
They held 40 million lists, with TLS, the demo's round trips and 0.01% loss. The only setting was `memory_mib = 12288`, which gave five workers. Every figure is from one run.

Every two seconds each machine recorded its cores' states, what each thread ran or waited for, the node's metrics, and the time of a fixed piece of work. Five nodes, one in each region, ran `perf` in each phase.
A machine counts as *disturbed* for ten seconds if other tenants took over a quarter of it, or the fixed work took twice its usual time. That was so for 3.7% of the servers' time.
The five nodes that share shards are a *group*, and a group had a disturbed machine for 18% of the time.

The load rose to the peak in 80 s. The run is the twenty minutes from the 90th second.

## The table for 25 servers

| | Loading 660 million items | Catching up after it | The run: 1.22 million calls a second |
|---|---|---|---|
| **It took** | 136 s | 28 s more | 20 minutes, by its schedule. So what counts is each call's wait and cost |
| **The limit** | 15 s of CPU: 0.9 µs for a merge at each of five replicas, on 200 cores. The disks need 5 s for the 370 GB that were written. Our own cap of 7 million items a second allowed 94 s | 0.1 s, the longest one-way trip | *Claims:* the round trip to the farthest region, 2 ms to the node and back, and two syncs of 0.2 ms. *Edits:* that hop and one sync. *Reads:* the hop. *CPU:* an estimated 6 µs a call, for merging, collecting, tokens and I/O. *Logs:* 94 bytes an edit and 770 an ordered operation, five times. *Links:* the same, four times |
| **Against the limit** | 9× | 1 node in 25 | Claims 1.1× at p50, and 2.9× at p99. Edits and reads 5× at p50. CPU 42.6 µs, or **7×**. Logs 227 MB/s, or 1.04×; with the stores' 635 and the file system's own, the disks took 1,224, or 5.6×. Links 218 MB/s, or 1.3× |
| **Half, 90% and the last had finished** | Generators: 121, 133, 136 s | Servers, from the start of loading: 138, 138, 164 s | All servers within 2 s of the last call. Comparing 11.6 million lists at all replicas then took the generators 75, 81 and 86 s |
| **Typical and slowest 1%, in ms** (limit) | not recorded | | Claim 163, 442 (142, 152). Release 163, 455. Checkout 163, 479. Edit 10.9, 287 (2.2). Read 9.5, 266 (2). An edit shows everywhere in 80, 307 (77) |
| … without the one generator that stalled | | | Claim 164, 299. Release 164, 303. Checkout 164, 315. Edit 10.8, 118. Read 9.3, 102 |
| **Computing** | 18% of the servers' cores | | 12.5% |
| **Sending** | 17%, of which the network's tunnels 6 | | 18%, of which the tunnels 9.5 |
| **Disk** | 16%, of which 4 idle in a wait for it | | 8%, of which 3 idle in a wait for it |
| **Taken by other tenants** | 6% | 40% of the last machine | 5% |
| **Kernel threads, the recorder** | 6% | | 8.5% |
| **Waiting, and for what** | 38%, for the generators. Four kept to the cap. The others had idle cores too, so we infer that they waited for their region's slowest node | 24 machines were idle | 48%, for the next call. Workers slept 75% of the time, ran 21% and waited for a core 4%. The log was in a write or sync 56% of the time, 1.0 ms each |
| **A call's mean wait inside its node** | | | Ordered 153 ms, of which 139 are the farthest round trip. Edit 3.9. Read 1.2. A bare round trip to the node took 4.5 ms under load, and the rest is the ingress and the generator |
| **Why the last were last** | Slower machines. West, central and east each had a node that lost a quarter of its machine or more for a time | A slower machine. East-1 lost about 40% of its cores, fell 1.8 million batches behind, and then copied up to 50,000 lists a second | Slower machines, and waiting for them. 94% of the ordered operations that took over 200 ms in their node were in a group with a disturbed machine, since a claim polls every replica. In other groups 0.2% took so long. 81% of the edits over 25 ms were on a disturbed machine |

The shares come from the kernel's counts of all 25 servers, and `perf` divides the nodes' own part. For loading they cover the first 140 s.
The disks' limit is from a write of 512 MiB on each idle machine, which their hosts may have cached. [The reports](reports/where-the-time-goes.json) have the benchmark's figures.

**The servers carried the peak, and no answer was wrong.** The ledgers had no violation in 1.46 billion calls. `trellis check` found none in a million attempts on other lists beside them.
The last five minutes took 53.7 cores and the first five 50.9, while other tenants took as much in both. A node's memory stayed under 7.7 GB, and its store under 14.5.

**But 866,480 calls failed, or 0.06%, and claim p99 missed 180 ms.** All but one were calls of a single generator in 90 s. It had lost over half of its machine, and sent up to 7 s late, with a deadline of 10.
The other generator of its region used the same nodes meanwhile, and had no failure. The remaining call was of another starved generator.


## The table for fifteen servers

This is `6152f31e`, built with the same profile, in which a worker sheds nothing while its queue shrinks, and clients move fewer lists. It ran on the first three of each region's servers, loaded anew, with the same setting.
The load rose through 60, 73 and 86% in 190 s, with no failure. The limits are counted as above.

| | Loading | The run |
|---|---|---|
| **It took** | 182 s. No server was behind at its end | 20 minutes |
| **Against the limit** | 7× the 25 s of CPU. Our cap of 4.2 million items a second allowed 157 s | Claims 1.2× at p50, and 2.1× at p99. Edits 5× and reads 4× at p50. CPU 36.0 µs, or **6×**. Logs 1.04×, and all writes to disks 7.5×. Links 1.2× |
| **Half, 90% and the last had finished** | Generators: 163, 182, 182 s. All servers by 183 | All servers within 2 s of the last call. Comparing 12.2 million lists took the generators 61, 64 and 65 s |
| **Typical and slowest 1%, in ms** | not recorded | Claim 167, 315. Release 168, 324. Checkout 168, 334. Edit 11.4, 138. Read 8.7, 114. An edit shows everywhere in 83, 213 |
| **Computing** | The nodes took 47% of the cores, and were not profiled | 18% |
| **Sending** | The tunnels 7% | 21%, of which the tunnels 10 |
| **Disk** | 5% idle in a wait for it | 12%, of which 5 idle in a wait for it |
| **Other tenants; kernel threads and the recorder** | 3%; 7% | 5%; 9% |
| **Waiting, and for what** | 31%, mostly for the cap | 34%, for the next call. Workers slept 51% of the time, ran 34% and waited for a core 15%. The log was in a write or sync 65% of the time, 1.3 ms each |
| **A call's mean wait inside its node** | | Ordered 162 ms. Edit 7.5. Read 2.6 |
| **Why the last were last** | West's three generators were last. That was not traced | Slower machines, and fuller ones. 63% of the ordered operations over 200 ms were in a group with a disturbed machine, which was so for 18% of the time. But 2.2% of the others took that long too, against 0.2% on 25 servers |

**Fifteen servers carried the peak: one call of 1.46 billion failed, as `unknown`, and no answer was wrong.** That call was not traced. `trellis check` found no violation in 590,000 attempts on other lists beside them.
Claim p99 missed 180 ms. The last five minutes took 44.6 cores and the first five 43.3. A store grew to 18 GB, which left 6 GB of its disk free.

[The last run on fifteen](fourth-peak.md) collapsed at this load. We cannot say how much of the difference is the code: other tenants took 12% then and 5% now, and this build is profile-guided. No failure was tried on fifteen.

**What stands in the way.** Typical claims are within twice the limit, and CPU is not. Its largest parts, in µs, are transport 6.2, clients' sockets 5.1, checkpoints 4.2, ordered operations 4.1 and handling requests 4.0, so no single fix gains much.
The slowest claims mostly wait for a slow replica's answer to their poll, or that is our reading of where they occur.

## Above the peak

The 25 servers took steps of 35 to 45 s. The two generators that had been starved were replaced, and two of the five groups had `threads = 8`.

| Times the peak | Failed | Claim p50, p99 | Read p50, p99 | The nodes' cores | µs a call |
|---|---|---|---|---|---|
| 1.25 | none | 170, 299 | 11, 106 | 62 | 41 |
| 1.5 | none | 171, 317 | 12, 87 | 70 | 38 |
| 1.75 | none | 176, 395 | 12, 120 | 76 | 36 |
| 2 | none for 15 s, then 3% | 180, failed | 16, failed | 82 | |
| 2.5 | 9.5% | 303, 11,500 | 125, failed | 99 | |

So a further call costs about 25 µs, and about 0.9 of a core on each node does not depend on the load. A sound node served up to 160,000 calls a second. No ledger had a violation.

**What gave way first was the group with the slowest machine.** The other four held twice the peak.

1. South-2 lost 55% of its machine, and its clients went elsewhere. That raised west-2, which was undisturbed, from 147,000 calls a second to 165,000.
2. West-2's queue grew late. What it served then fell to 47,000 a second, while it refused 257,000.
3. Both fell behind, by 0.9 and 6 million edits, and copied under 1,000 lists a second. Peers' edits took 0.60 of a core on west-2, against 0.32 on a sound node that served three times the calls.
4. Back at the peak's rate, calls all but stopped failing within 15 s. South-2, still starved, caught up only when the load ended.

At 2.5 times, the two groups with eight workers shed calls too, and the generators were near their own limit. Clients now move fewer lists to the next node (`3251c266`), which has not run at twice the peak.

**More workers do not help**, which was our guess from the idle cores beside a node that sheds. At twice the peak, ten nodes with eight workers took 34 cores, and ten with five took 31. Their workers waited twice as long for a core.
Those ten had just been restarted, so their caches were colder. Threads wait for a core here while two are idle; these kernels are set to pack threads onto few cores, and we did not try another setting.

## The failures

All ran at the whole peak on the 25 servers, with five workers. A death was SIGSTOP for 30 s, then SIGKILL, an emptied page cache, and a start. None was a real loss of power.
[Scaling](../docs/scaling.md#failures-at-the-whole-peak) has the results beside their targets. No ledger had a violation.

| | West returns after 30 s | An empty node refills | North returns after ten minutes |
|---|---|---|---|
| It took | 40 s | 262 s for 8.1 million lists | 174 s, the last 24 without load |
| The limit | 0.3 s: 12 million edits at 0.9 µs, on 40 cores | 2.4 s: 7.3 GB at the disk's rate | 3 s: 144 million edits at 0.9 µs, on 40 cores |
| Half, 90%, the last | Of five nodes: 23, 40, 40 s | Of its lists: 100, 220, 262 s | Of 25 nodes: 44, 156, 174 s |
| Its cores: the node, the tunnel, waiting for the disk, taken by others, idle | not counted | 37, 5, 7, 5 and 44% | In the north: 49, 10, 9, 2 and 20% |
| Why the last were last | not traced | Waiting for others. Its sources were saturated, and the last 16 shards took 30 s with six cores idle | More work, and pauses. Each node of the north copied nothing for 44 to 68 s. North-2's log was 1.7 GB long meanwhile, and its store wrote over 200 MB a second |

- **A refill overloads its sources.** Its clients had gone to the four other nodes of the group. The two nearest each also loaded 20,000 to 35,000 cold lists a second for it, and their store threads took up to 1.3 cores. They shed calls, the others did in turn, and 236,000 failed. The refill does not slow down when its source sheds.
- **[The catch-up still stands](fourth-peak.md#a-catch-up-that-stands-still) while the log is crowded.** The refill no longer did.
- **Collection had not ended** a minute after the cut's load did, so its time is unknown.
- **The wiped node had taken edits that no other had yet**, and 86 calls got `session_lost`. The contract allows that. The benchmark excused only four, perhaps because our script killed the node up to 0.4 s later than the scenario said. In three runs it also did not excuse 180 to 270 calls that got `behind`. None of these was traced.
- **One of the hot list's 30 sessions [never recovered](bugs/concurrent-rescues-wedged-a-session.md).** `trellis check` found no violation in that run's 285,000 attempts, but could not trace the tokens of 76,000. The other failures have only the ledgers' verdict: the history beside the first was started too late.

## A thousand nodes

`6152f31e` ran on 25 machines of 8 cores, forty nodes to each, with `threads = 1`, `memory_mib = 512` and `replace_after_s = 15`. All were ready within 24 s. An idle node took 0.89% of a core at the median and 1.7% at most, and 42 MiB at most.

`thousand.toml` at scale 0.05 took 80 cores, or 1,300 µs a call, since a message carried 1.1 calls and each node kept its beat for 60 calls a second. There was no violation.
But 2% of the calls failed with `no_replica` for as long as the fifty nodes were dead.

**That was found by a slip.** The generators missed their first start, so those fifty had already been killed, replaced and started once, without load. Nodes that return together are given the same shards,
since [the same history gives the same layout in every region](membership.md). Their logs show 20 shards with all five replicas among those fifty. The second kill took all copies of those out of reach, until the nodes were started again.
Nothing was lost, and only 50 other calls failed, as `unknown`. But machines that fail together once may well do so again, so this is the worst place for those replicas. A first loss of fifty under load has still not been run.

## Slips of our own

- A restart came before the killed process had freed its port, so two whole groups were down when the steps above the peak first began. That run was stopped, and is not counted.
- All of this took 509 core-hours, of which about 55 went on the two false starts.
- The generators are as noisy as the servers, and their delays are part of every wait. In the main run they sent 50 ms late at p99.
