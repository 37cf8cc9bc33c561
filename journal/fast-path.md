# A fast path for healthy shards, and what the hosts' CPU is made of

## The problem

At scale 0.2 an operation took about 55 µs of the servers' CPU. The aim was 20, and a bare prototype takes 5. **The aim is missed.**
The guess was that the hosts spend most of it on finding their way through cold shards, and that a flat path would take a quarter off the whole.

## How it was measured

`crates/storage/examples/measure_hosts.rs` drives five hosts and their stores in one thread, with the peak's mix and a simulated clock.
The machine was very busy, and one build differed by a fifth from core to core. So two builds ran **at once on the same core**, on three cores,
with the `quick` profile. Such pairs agree to about 3%. The first try used different cores, and showed a gain of 18% that was 1%.

The hosts took 9 to 18 µs there, so **they are a quarter to a third of the whole**, and no change to them alone can reach the aim.

| % of the hosts' and stores' CPU before these changes, at scale 0.15, collecting and evicting | |
|---|---|
| Ordered operations, without collection | 20 |
| Prefetching, which is where the waits for memory show | 14 |
| Reads | 9 |
| Edits at their origin; at the four peers | 8; 7 |
| Checkpoints and rewrites, in memory | 10 |
| Cold lists | 7 |
| Collection | 5 |
| Timers, progress and notes | 5 |

At scale 0.03 the last row is a quarter: 32 shards took 10.9 µs where 1,024 took 16.9. It is a fixed cost of about 0.03 cores a node.

## What was kept

| | Before | After | |
|---|---|---|---|
| The fast path, with ids noted in place. Scale 0.06, µs | 11.5, 11.8, 13.6 | 10.9, 10.5, 12.5 | Requests fell by a fifth, and peers' messages by 2% at most |
| The allocator's walk after 500,000 slow allocations, not 10,000. Scale 0.12, µs | 14.1, 12.5, 14.4 | 12.9, 11.6, 12.9 | Five nodes share that heap. In a real node of 6.6 GB the walk was 2% at most |
| Parked records of 48 bytes. A start with 359 MiB of log, one run each, on different cores | 882 MiB; 9.4 s | 277 MiB; 4.9 s | The rest of that run differed by a sixth |

**The fast path** (`replica/src/shard/fast_path.rs`). Each flush sums up in one flag that nothing is wrong with a shard, and any input but a read or an edit clears it.
A read then needs four lines of its shard in place of about fourteen, and no flush. It does not wake a quiet shard either. Debug builds hold each such answer against the general path's.

**Cold lists without a job** (`Host::load_cached`). Most of a cold list's cost was two wake-ups, and its request lost a turn. If the system has the row in memory, the worker now reads it
with `RWF_NOWAIT`, at most 64 in a turn. Anything else goes to a job as before: a miss, a wrong checksum, a patch, a table with a gap. The store's files keep no access time, since
recording it may wait for the file system. The example has no threads, so this gain was not measured.
On two nodes of a full-size run, three quarters of the cold lists came this way. Such a read bypasses the C library, and so the faults that tests inject there:
it broke `disks-08`, and five other tests lost their slow disks, until `tests/cases/uncached.c` turned it off for them.

**None of this was timed on real nodes, old against new.**

## What failed

| Tried, at scale 0.06 | µs, before → after | |
|---|---|---|
| jemalloc; the same with huge pages; tcmalloc | 12.6 → 12.7; 9.4 → 8.7; 10.3 → 9.6 | One pair each. Too little for another allocator, under which the memory budget would have to be proved again |
| Prefetching each input's memory two and four inputs ahead of it, so that waits overlap work | 9.0 → 9.3, 10.3 → 10.6 | "Prefetch each input's memory a few inputs ahead of it", which the next commit removes |
| Asking for one line of each block first, so that the page tables are walked together | 9.4 → 9.1, 12.1 → 11.9, 8.9 → 8.7 | Under 1% of a node, for another method on every layer of the lattice. Not kept |
| Prefetching into the second cache only | 8.7 → 8.9, 9.8 → 10.3, 11.7 → 13.0 | |

## Not built

- **Peers' edits that load no cold list.** At a node's share of the full peak, with 13 million lists, it read 3,000 cold lists a second, and the store's readers took 3.6% of its CPU.
  Most of those lists then get a claim, which needs them anyway. Against that, `have` would no longer mean "merged into every row", on which listings, repairs and retirement rest.
- **Peers that gather edits and merge them later; a cached view.** By the profile they could save 4% and 2.5% of the hosts' CPU.
- **One sync for a commit.** Whatever one sync writes may be torn. Stamped sectors would tell old from damaged, but a sector that a crash garbles would then count as a loss.
  Letting peers' frames go after the first sync would save a claim about two syncs and no CPU, and a promise could then rest on a frame without proof.
- **Fewer chores and notes for idle shards.** The notes of 1,024 shards take under 0.005 cores.
