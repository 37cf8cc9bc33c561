# A catch-up stood still on a disk that was a third empty

**Open.** A trial build helped, and was not measured at the peak. First seen on 25 machines. A model testing the limits of load brought it down to four cores.

**How it shows.** A region is cut off for a minute under 50,000 calls a second. Its store takes 190 MiB of a disk of 600.
In the heal it copies nothing for 15 to 21 s, with under half a core in use. The heal takes 36 to 45 s, against 15 on a disk of 4 GiB. Four runs of four showed that.

**Cause** (proved by the trial). The fetched lists take the log past a quarter of the free room, and `Host::pull` then starts nothing.
The checkpoints that would free the log keep their pace, which goes by how long each shard has been changing. After a cut that is long, so they write one object in 256 µs, whatever is idle.

**Tried.** With the fastest pace while the log is crowded, the node stored 12,000 lists a second instead of 4,000, stood for 2 s, and shed nothing. That is one run.
[The pace is there to protect clients](../restarts-under-load.md), so a fix should go by whether they are late.

**Test.** The unit test `known_issue_a_crowded_log`, and `catch-up-08`. The case is run by hand, since it depends on the machine's speed.
On three busy cores it passed: the catch-up was slow throughout, and its longest stand was 5 s.
