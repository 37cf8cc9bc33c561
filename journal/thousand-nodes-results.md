# An earlier design on a thousand nodes

These figures predate the present lattice, transport and claims, and have not been measured again. A cluster grew from five nodes to a thousand while it ran, and
they carried the peak's rates. **Their waits missed the targets.** [The journal](thousand-nodes.md) says why.

Every figure is from a single run on virtual machines, with the demo's delays between regions. Their traffic went
through tunnels that take about a core of each machine. The machines differ in speed, and some lost up to 40% of their
time to other tenants. Unless it says otherwise, the load is `peak-few-lists`: the peak's rates on a tenth of its lists.

## The targets

| What | Target | Measured | |
|---|---|---|---|
| **1,000 nodes on 91 machines** ([report](reports/thousand.json), `00c8583`) | | | |
| Ready | within 60 s | 1.8 s | met |
| Carry the peak's rates | 1.22 million a second | all, for 30 s, with no failure or violation | met |
| Claim p99 at those rates | within 1.1× of a small cluster's | 270 ms against 161: 1.7×. At scale 0.3, 186 ms: 1.16× | **missed** |
| The history, while 50 are killed, replaced and return | no violation | none in 554,044 attempts; but [see below](#while-fifty-die) | met |
| An idle node's CPU | under 1% of a core | 0.66% at the median; 17 nodes took 1 to 1.5% | **missed** by those 17 |
| Its memory | under 100 MiB | at most 24 MiB | met |
| Its connections and heartbeats | do not grow | 4 neighbours, as among five nodes; 23 to 33 sockets | met |
| Grown from five, on 10 machines, with 3,000 lists | without a rebuild | at rest 74 s after 995 nodes joined; no list differs | met |
| **From 5 to 50 machines** ([report](reports/scaling.json), `6c08e97`) | | | |
| The highest rate with claim p99 within 188 ms, and no failure | at least 8× | 79,000 to 366,000 a second: 4.6×. At 8.0×, p99 was 190 and 198 ms | **missed** |
| The same, with read p99 under 5 ms too | | at no size and no rate; the best was 6.5 ms | **missed** |
| **`grow.toml` at scale 0.03 on 10 machines** ([report](reports/grow.json), `6c08e97`) | | | |
| Failed requests; violations | none | none; none | met |
| Claim p99 during a change | within 1.25× | 233 ms against 182: 1.28× | **missed** |
| The fullest node | within 1.25× of the mean | 1.00× | met |

The small cluster is five machines of 8 cores at scale 0.1 ([report](reports/thousand-rehearsal.json)).

## The curve

![Claim p99 against load, for 5, 15 and 50 machines](../docs/scaling.svg)

Each machine has 4 cores and runs one node, held to one of them, so that the tunnel does not take from it. Runs last 20 s.

| Machines | Highest rate within 188 ms | For each machine | Edit p99 | Read p99 | CPU for an operation |
|---|---|---|---|---|---|
| 5 | 79,000 | 15,800 | 9.9 ms | 7.5 ms | 30 µs |
| 15 | 264,000 | 17,600 | 21 ms | 14 ms | not measured |
| 50 | 366,000 | 7,300 | 16 ms | 13 ms | 61 µs |

The first run on 5 machines came straight after an overload, which is probably why it is slow. On 15, a third of
west's lists failed to load, so those runs carry nine tenths of the traffic. In their run at 213,000, 13,705 calls
were shed in east, for a reason that we did not find. The run at 793,000 shed 2,496.

## While fifty die

Fifty nodes drawn at random were killed under the peak's rates, given up after 15 s, and started again after 40.

- Of 122 million calls, 935 failed, with `behind` or `session_unreachable`: their sessions' last edits were on a dead node.
- Claim p99 was 498 ms while they were down, and 643 ms in the worst ten seconds. The generators were then a limit too.
- In the end, 1.9 million lists were alike at all replicas. The shards were still moving back 40 s after the return.
- **The report shows 36 violations, from the benchmark's own ledger.** All are on 13 lists whose home replica was
  killed. The ledger took a region's answer to cover all that the region ever took, and the store of that time
  did not keep that promise once a node was replaced. It does now, and the ledger demands it again. The
  thousand were not run again, and those 13 lists were not in the recorded history.

## How it was run

`scripts/fleet` starts the nodes. Give each machine the same file, with a line `HOST REGION NODES` for every machine.

    scripts/fleet start MACHINES HOST --set threads=1 --set memory_mib=512 --set replace_after_s=15
    scripts/fleet usage MACHINES HOST

Load and run `scenarios/thousand.toml` [from several machines](../docs/benchmarking.md#from-several-machines). At the times that
it prints, do `scripts/fleet kill MACHINES HOST NAME…`, and `start` again. For `grow.toml`, start with `--founders 1`,
the second machine of each region only when it is due, and take those out with `trellis node remove`. For the curve,
put `taskset -c 3` before `scripts/fleet start`. `scripts/plot machines journal/reports/scaling.json` draws it.

`visible_p99_ms` means little in a cluster of over 32 nodes, since a probe's client then dials far nodes as it needs them.
