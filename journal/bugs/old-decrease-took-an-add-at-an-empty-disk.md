# An earlier decrease took an add at a refilling node

Status: fixed from format 5 on, and for any clock by [the flow](../decreases-as-a-flow.md) of format 6. Found by a model testing the core.

**How it showed.** Two shoppers had both taken the last milk. A refilling node then acknowledged an add of milk, which never showed.

**Cause.** An add goes above all that its replica and its token know. An empty disk knows nothing, so it went first, and the surplus decrease took it.

**Fix.** A disk that may be old or empty places its increases and puts [at the time](jumps-overtook-a-repeat.md), which is above every earlier edit.
To wait for the list would slow every add there, and do nothing behind a cut. A list whose places a wrong clock has put ahead is not helped.

**Test.** `tests/cases/replica-01`.

**What stays in format 5.** `limit_a_decrease_of_format_5` shows the list whose places are ahead. An empty disk behind a cut knows nothing of them, so for any place that it picks there is a history with a decrease above. These were weighed, and none was built:

| Way | Why not |
|---|---|
| Go a fixed time ahead | An earlier refill under the wrong clock has done so too |
| Count refills in a place's high bits, from the map | The time takes 57 of its 60 bits, and a repeat's jump would have to know the count |
| Raise the add once the disk is refilled | The lowest copy speaks, and edits that have seen the add are already placed |
| Put every such add after all decreases that did not see it | No one order of places does that, so the rule for long items and sums would have to be written anew |

**Cost.** The places of a list that was edited at such a disk take 9 bytes from then on, where they took up to 4.
