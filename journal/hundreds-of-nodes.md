# Hundreds of nodes behind one proxy

**The problem.** With `trellis bench scenarios/peak.toml --scale 0.002 --nodes-per-region 60 --node-setting threads=1`, the proxy
reaches its limit of 20,000 files, and the nodes never become ready. Without the proxy's delays, 300 nodes are ready in 3 s.

Each figure is from one run of the `quick` profile, on 20 cores that other work kept busy.

| | The proxy's files before the founding | After it |
|---|---|---|
| As it was | up to 4,300; in a second run on a busier machine, 10,900 | 19,900 within about 10 s |
| P-256 keys, and one request to the proxy for each dial | up to 2,000 | 19,700 within about 12 s |

The two changes were not run apart.

- **The keys.** `rcgen` makes P-384 keys by default, for which `ring` has no fast code. In a profile of the waiting nodes, that arithmetic took over half of their main threads' time,
  since every inquiry is a full handshake. New keys are P-256, and old ones go on working.
- **The dial.** It starts a further attempt every 200 ms, even when the proxy has taken the first and is only busy. Asking once did not cure the start, so it was not kept.
  It would also leave a dial across a healed cut to the proxy's own back-off.

The wrong guess was that these two were the cause. The files go after the founding, while nodes miss their neighbours. From the code, and not from a count: such a node dials ten spare relays,
asks a dozen addresses every 4 s, and asks for a second look at each lost link. That is about 7,000 connections of two files each, and their handshakes make further heartbeats late.

## Pacing the dials

These are single runs again, on a machine so busy that the nodes got 3 to 4 cores. Idle, they need about five. Each row adds to the last.

| Change | Connections a second while waiting | Founded after | Out of files after the founding |
|---|---|---|---|
| As it was | 6,400 | not in 55 s | |
| Attempts come no faster than the proxy has lately answered (`353b05a4`); and the proxy got cores of its own | 1,400 | 40 s | in 7 s |
| In its place, pacing by the number of members (`cad27402`): of attempts, of rounds of questions, and of spare relays | 700, in bursts | not in 80 s | |
| Rounds at random times, and a longer wait for the founders' answers | 650 | 20 s | in 55 s |
| X25519 in place of P-384 for the key exchange; paced redials and second looks | about the same | 13 s | in 95 s |
| A late connection is kept for longer; one more spare relay in each round (`e5eebd12`) | about the same | 12 s | in 105 s, on 2.8 cores |

- **Adapting to the proxy failed**, since it learns only from dials that succeed. A swamped proxy answers none, and looks like a cut. The number of members needs no feedback, and changes no dial in a cluster of up to 20.
- **Slower rounds alone made the founding fail.** Nodes that start together ask together, and each survey met a burst in which some founder took over 3 s.
- **P-256 keys had left P-384 in the key exchange**, as the library's first choice. It took about 30% of the nodes' CPU during the start.
- The price: in a cluster of over 50, a node tries one more spare relay in each round of questions, which is 12 s among 300. It used to try all after 3 s.

150 nodes, before the last row, started in about 20 s, never took over 2,800 files, and came through the loss of 8 for 20 s at scale 0.001, with no failed call or violation.
They had 3.7 cores and data in memory, and the median claim took 594 ms.
300 still starved. In each long run the benchmark gave up on a node that had not met its cluster, and that was not traced. On 32 quiet cores, [300 later ran](../docs/scaling.md#on-one-machine).

**Starved nodes can still storm.** 200 started in about 110 s on 2 cores, while another test shared the proxy's. Under load they then opened 4,000 connections a second, the proxy ran out of files,
and claims failed. That run was ended before its checks, and what dialled was not counted.
