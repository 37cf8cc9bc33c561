# Checking the fast paths under faults

A plain edit's answer is now [held outside the host](short-edits.md), which the simulator does not run, and a cold load skips runs by a filter.
So a reader who wrote neither went through those changes, the parked calls, the elections and the clients' routing, and then recorded real processes under faults.

**At stake.** An edit is acknowledged only once it is on disk, counts once, and reaches every replica. A read covers its token. Rival claims have one winner, and an outcome never changes.
An error other than `unknown` means no effect. No request waits over five seconds. `trellis check` has a rule for each.

**Reading** found no way to break one. A held answer waits for the same batch as any other answer about its list. A filter gets every key that its run does, deletions too, and is never stored.

**A kill alone cannot show an early acknowledgement**, since the page cache outlives the process. So in some runs a preloaded library kept the log's writes inside the process until their `fdatasync`, and made that
take 15 ms longer. To the log, a kill is then a loss of power. The store's files had no such treatment.

Every attempt was recorded (`--set history_sample=1.0`), and `memory_mib` was 48 or 64. In the second run one node had evicted 88,000 lists, and read 52,000 by the path with filters. The machine was overloaded, so no time means anything.

| Commit | Run | Kill loses power | Attempts | Result |
|---|---|---|---|---|
| `727b29ab` | `faults --scale 0.001 --seed 101`, 150 s, kills, pauses and partitions only | yes | 656,000 | **One wrong quantity**, [from an older rule](bugs/kept-set-lowers-a-late-set.md). It showed 20 times, after which that list's items are not judged |
| `727b29ab` | `faults --scale 0.002 --seed 102`, 180 s, also old, empty and damaged disks, joins and leaves | no | 1,381,000 | No violation. 259 attempts got `session_lost`, all after a deaf region's disk was emptied |
| `f7fe8e05` | `slice-power --scale 0.01 --seed 103`, with fewer edits and reads | yes | 1,126,000 | No violation |
| `769fb12a` | `faults --scale 0.002 --seed 105`, 210 s, kills, pauses and partitions only | yes | 1,473,000 | No violation. Of 1,103 operations asked of a minority, 30 were not refused within a second. That was not traced |
| `769fb12a` | `faults --scale 0.001 --seed 106`, 210 s, all faults | yes | 768,000 | No violation |
| `769fb12a` | `slice-power --scale 0.01 --seed 107` | yes | 2,398,000 | No violation |
| `f7fe8e05` | The control: `faults --seed 104`, 30 s, where only every 40th sync writes | yes | 148,000 | 15 lost edits and 5 undone removals are reported, as they should be |

In each run with lost disks the checker excused about 99,000 edits that such a disk had taken, so the other runs say more about durability.

**Not tried:** full size, and `copies: 2` under faults.
