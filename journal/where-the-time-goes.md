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

## The table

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
| **Waiting, and for what** | 38%, for the generators. Four kept to the cap. The others' windows were full of calls to their region's slowest node | 24 machines were idle | 48%, for the next call. Workers slept 75% of the time, ran 21% and waited for a core 4%. The log was in a write or sync 56% of the time, 1.0 ms each |
| **A call's mean wait inside its node** | | | Ordered 153 ms, of which 139 are the farthest round trip. Edit 3.9. Read 1.2. A bare round trip to the node took 4.5 ms under load, and the rest is the ingress and the generator |
| **Why the last were last** | Slower machines. West, central and east each had a node that lost 18 to 35% of its machine | A slower machine. East-1 lost 40% of its cores throughout, fell 1.8 million batches behind, and then copied up to 50,000 lists a second | Slower machines, and waiting for them. 94% of the ordered operations that took over 200 ms in their node were in a group with a disturbed machine, since a claim polls every replica. In other groups 0.2% took so long. 81% of the edits over 25 ms were on a disturbed machine |

The shares come from the kernel's counts of all 25 servers, and `perf` divides the nodes' own part. For loading they cover the first 140 s.

**The servers carried the peak, and no answer was wrong.** The ledgers had no violation in 1.46 billion calls. `trellis check` found none in a million attempts on other lists beside them.
The last five minutes took 53.7 cores and the first five 50.9, while other tenants took as much in both. A node's memory stayed under 7.7 GB, and its store under 14.

**But 866,480 calls failed, or 0.06%, and claim p99 missed 180 ms.** All but one were calls of a single generator in 90 s. It had lost over half of its machine, and sent up to 7 s late, with a deadline of 10.
The other generator of its region used the same nodes meanwhile, and had no failure. The remaining call was of another starved generator.

## The failures

A node, a region and the hot list's leaders died at the whole peak, a node refilled, and a region was cut off. No ledger had a violation.
