# A link that had flapped could relay for nobody

## The problem

In seed 2080 of `d849a763`, one replica's claims failed for over 10 s. All its links had flapped, and then one became sound. That neighbour had a sound link to the leader.
Yet the replica went round three flapping ways, 1.5 s each, and never tried that relay. Printing each frame's route and each mark showed it.

A *blockage* marks a way that carries heartbeats and no frames, for 30 s. Lost probes also marked ways that flapped, though those lose heartbeats too. A relay behind a marked link ranks last.
So the mark on the link that had recovered kept the only good way out of use.

## Options

| Tried | Result |
|---|---|
| Rank an unsteady way like a lossy one, behind ways that were marked over 5 s ago | Both seeds still failed. The good relay ranked last for its own link's mark, before that field is compared |
| **Mark only a way whose heartbeats pass steadily** | Both pass. Unsteady ways are avoided by their own rank, which ends five seconds after the fault |

Listing the two seeds as expected failures, or taking back the new order of candidates that had shifted their traces, would have hidden the fault.

## What is left

Seed 401 has such marks too, but they were not shown to be its cause, so it may pass only because its trace has shifted. There the link to the leader carries 500 bytes a second.
The replica went round it after 6 s, since a full link is given 4 s more than a blocked one. Its claim then waited 7 s behind a backlog that crossed the relay in pages of 600 bytes. That is not fixed.
