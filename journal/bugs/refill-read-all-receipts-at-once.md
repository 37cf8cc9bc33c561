# A refill read all receipts at once

Status: fixed. Found by a model testing storage at the limits of size.

**How it showed.** An empty disk was filled with 220 empty lists, each with a receipt of 4 MiB. The two sources took 340 to 440 MiB of 256.

**Cause.** The catch-up's window goes by the lists' own sizes, so it asked for all at once. Each fetch then read at least one whole receipt.

**Fix.** A read of outcomes for a peer needs [a grant](../grants-for-reads.md).

**Test.** `long_receipts_are_read_for_peers_within_the_budget`.

**Cost.** The first 64 KiB of a long run of outcomes are read twice.
