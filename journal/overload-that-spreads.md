# An overload that spreads

## The problem

[At full size](fourth-peak.md#what-gave-way), one node that shed calls soon had its whole group shedding. Its clients went elsewhere, and east-2 went from 41,000 calls a second to 123,000.
There were five suspects. The last two were fixed.

The runs here gave each of five nodes one core, and the generator five. The profile was `quick`, and compilers disturbed the machine: the CPU of a call varied from 29 to 38 µs between runs.

| Suspect | Finding |
|---|---|
| Too few workers | No. They ran 2.7 cores and waited for a core for 2.0, so they were never idle. On 25 machines, eight workers took 10 to 15% more CPU than five, waited twice as long, and carried no more. Why threads wait beside idle cores is still unknown |
| Refusals are dear in the ingress | No. At three times capacity it took 18% of the nodes' CPU, which is 2 µs for each call offered. The door of a quiet node also runs its workers' turns, which may be why a node that served little seemed to spend much there |
| An absence makes tokens dearer | Yes, and **not fixed**. After 170 s, making a read's token took 12% of the workers' and doors' time in place of 3%, and `unreplicated_edits` 7% in place of 1%. Keeping those edits at hand for more lists could save part of the 7%. But it takes room in the cache, and cold loads had doubled too |
| A stall passes for an overload | Yes: see [below](#a-queue-that-shrinks) |
| Clients move too many lists | Yes |

## Clients moved too many lists

The Rust client took 2% of a node's lists away in each tick of 25 ms in which it shed anything, or, once some had left, read slowly. The queue shows the relief only half a second later. So a node that was barely too busy could lose a third of its lists.
They overloaded the next node, whose own clients then left too, partly for the first. A call costs more away from home, so the group stayed overloaded at a load that it could carry.

Runs were too noisy to compare rules. So we used a fluid model of five nodes and five regions' clients, with the peak's shares, the workers' rule for shedding, and 200 ms of delay.
In it 45% of the work is done at every replica, and a call costs a quarter more away from home. A *guest* is a call whose own node was too busy for it. Load is a share of what five evenly loaded nodes carry, and west is full at about 0.8.
The model is in commit `7941a18f`.

| Failed calls; calls served away from home, % | Load 0.82 | 0.9 | 1.1 | 0.75, and north at 45% of its speed |
|---|---|---|---|---|
| Before | 1.0; 55 | 4.8; 67 | 18.8; 43 | 1.7; 65 |
| A. Lists leave any node that sheds, even if no other has room | 0.3; 44 | 3.8; 33 | 12.9; 17 | 2.3; 51 |
| A, and a retry is free if the next replica has room | 0.3; 42 | 3.8; 33 | 13.0; 17 | 2.2; 49 |
| P. Lists leave at 0.4% a tick, and faster by the share that is shed | 0; 2 | 3.0; 45 | 17.5; 50 | 7.6; 53 |
| A and P | 0; 2 | 2.4; 24 | 12.3; 18 | 1.7; 27 |
| A and G. Guests leave at 5% a tick as soon as their reads are slow | 0; 4 | 1.8; 29 | 12.4; 13 | 0; 34 |
| A, P, and G at 2% | 0; 2 | 0; 13 | 12.7; 16 | 0; 15 |
| **P, and G at 2% (kept)** | 0; 2 | 0; 13 | 12.9; 16 | 0; 15 |

P is not enough without G, nor G without P. Our first guess was A, since a node that still had all its lists took every other's. On real nodes it showed no gain beyond the noise.

## A queue that shrinks

A worker shed once its queue had been late for 600 ms, and the wait was 200 ms. After a stall of 400 ms, a worker that is 90% busy needs two seconds to get below that. So it shed, and its clients began to leave.
It now serves a wait of up to a second whole, as long as that falls by 50 ms a second. One that grows is shed as before, about 75 ms later. Only a unit test shows the gain.

## On real nodes

Each run was this, with the surges and faults of its row. Old and new took turns.

    trellis bench scenarios/slice.toml --scale 0.02 --seed 1 --threads 5 --warm-up 4 --duration 36 \
      --set cluster.cores_per_node=1 --set cluster.node.memory_mib=1024 \
      --set 'surges=[{from_s=0,until_s=3,times=3},{from_s=3,until_s=30,times=5.6}]'

| | Before | After |
|---|---|---|
| At the limit, as above. Failed calls of 4 million, in two runs | 160,492 and 232,155 | 56,228 and 50,296 |
| The same: CPU for each success, µs | 37.0 and 37.8 | 34.7 and 34.8 |
| The same: a read's median, ms | 46 and 67 | 19 and 7 |
| A surge of 5, while north runs a third of the time. Failed calls, in four runs | 15,022; 2,892; 7,089; 66,393 | 62,032; 1,578; 0; 0 |
| Steps up to three times the best rate, and that for a minute. Successes a second, in one run | 142,000 | 157,000 |
| The same, against the run's best step | 0.97 | 1.00 |

The row with a slow node is within the noise: the old build failed 0 and 45,847 calls there in two earlier runs.
The new client on the old nodes failed no call at the limit, in one run at a quieter time.

No run had a violation. After the long overload, refusals ended within a second. But in both builds later seconds had a p99 over 1.5 times the usual, so **"normal 3 s later" is still missed** by the benchmark's measure.

## What it leaves

On 25 machines at twice the peak, and before these changes, a node lost 55% of its machine. Its clients raised a sound peer from 147,000 calls a second to 165,000. That one began to shed, fell behind, and then served only 47,000.
Guests should now leave such a node before it sheds. But **a node that has fallen behind still does not recover under overload**: merging edits ahead of a gap costs about twice as much, and its catch-up gets a 24th of the time.
The Python and TypeScript clients have no such ramp, and are unchanged.
