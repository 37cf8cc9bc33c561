# Shedding overload

**The problem.** `scenarios/overload.toml` raises the load in steps on nodes that share one core. At 3.4 times the best
rate only 55% of that rate still succeeded, and further out nothing did. A profile showed why: a refused request had
already been decoded, had its token opened and its list prefetched, so the nodes spent their time on saying no. The
client made it worse by sending each refused call three times.

**The options.**

| | Offered, against the best rate | Succeeded | CPU for each success | Normal again after |
|---|---|---|---|---|
| Workers refuse; the client tries three times | 3.4 | 0.55 | | 5 s |
| Workers refuse; the client must earn its retries | 7.1 | 0.12 | 446 µs (54 at best) | 12 s |
| The door also turns the excess away unread | 8.9 | 1.00 | 65 µs (65 at best) | 1 s |

These are scaled runs (0.004 for the first, 0.003 for the others) on a machine that had far more work than cores. The
nodes' part of their core varied, so the rows show a direction, and the 1.00 is flattered by it.

A client that throttles itself would also help, and was not built: the promise must hold for any client.

**The choice.** Both of the last two. Each worker steers a share by how many requests it has to refuse, and the door
lets in the highest of those shares, reading nothing of the rest but their tags. A flood on one list does not move
the share, since the door could not spare that list's neighbours.

## The second look

**The problem.** On quiet machines only two thirds of the best rate succeeded. We suspected the generator, which may use the
nodes' core. Keeping it off changed nothing (0.60 to 0.72, against 0.68 to 0.77). Counters and each thread's CPU showed two causes.

- **Reads paid for retries of claims.** The client kept half of its savings [for ordered operations](returning-clients.md). In a
  lasting overload the savings never rise above that half, so every retry went to them. They were 2.9% of the answers in place of
  1.6%, and each costs many reads. A retry also goes to another region, which may lack the session's last edit, so only 62% took
  one round trip.
- **The door woke for every small batch.** It took 39% of the core, about half of that in the kernel. A refusal was cheap, but
  its read and its write were not.

**The options.** Nine runs each, on three machines of 8 cores, at 3.0 to 4.9 times the best rate
([report](reports/overload.json)). The first three took turns. Rates are medians.

| | Succeeded: worst, median | Answers a second | Claims a second | Claims with a region unheard | Normal in 5 s |
|---|---|---|---|---|---|
| Before (`d20684c`) | 0.61, 0.66 | 41,000 | 855 | 8.9% | 6 of 9 |
| Ordered operations earn their own retries | 0.71, 0.84 | 56,000 | 797 | 3.9% | 5 |
| The door also sleeps 10 ms while it sheds | 0.82, 0.93 | 62,000 | 865 | 3.1% | 2 |
| The same, on a later commit | 0.76, 0.85 | 57,000 | 829 | 3.4% | 3 |
| It sleeps 20 ms, takes waiting batches as one, and refuses in bulk | 0.74, 0.97 | 72,000 | 1,014 | 2.2% | 4 |
| The same, on `1cca66e` (**kept**) | 0.82, 0.94 | 73,000 | 1,054 | 2.3% | 3 |

The machines' speed drifts by a third between runs, and the rows after the first include other work on CPU. So the last step
against the best of the same run is the figure to trust, and even that missed twice in the 27 runs with the longer sleep.

Two things were tried and not kept. Taking batches as one saved nothing without the sleep, since they seldom waited. Holding the queue
at 60 ms in place of 200 gave 0.73 to 0.89 with the old client, but a machine that is slow for a second would then shed more.

**What it costs.** In a lasting overload a claim is now refused as often as a read. While a node sheds, its answers leave up to 20 ms later.

**What is still missed.** Refusals end within a second of the load. But in six runs of nine, some later second had a p99 over 1.5
times the worst before. Part of that is the measure: five nodes fill nine tenths of their core even at the lowest load, and with no
overload at all, two runs of nine failed it. Part is real: for the next 20 s the edits' p99 is typically 1.5 times what it was, where
in a calm run it falls. From 5 s on, its worst second was 18 to 46 ms. A profile shows no single cause. The store's rewrites, which take
2 to 3% of the core then, are the first suspect.

## What it leaves

Single gRPC calls and HTTP requests are still refused by the worker; their cost is mostly the
protocol's. The door sheds blindly, so a claim is no likelier to get in than a read.
