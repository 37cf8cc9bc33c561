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

**What it leaves.** Single gRPC calls and HTTP requests are still refused by the worker; their cost is mostly the
protocol's. The door sheds blindly, so a claim is no likelier to get in than a read.
