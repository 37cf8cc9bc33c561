# An earlier decrease took an add at a refilling node

Status: fixed from format 5 on. Found by a model testing the core.

**How it showed.** Two shoppers had both taken the last milk. A refilling node then acknowledged an add of milk, which never showed.

**Cause.** An add goes above all that its replica and its token know. An empty disk knows nothing, so it went first, and the surplus decrease took it.

**Fix.** A disk that may be old or empty places its increases and puts [at the time](bug-jumps-overtook-a-repeat.md), which is above every earlier edit.
To wait for the list would slow every add there, and do nothing behind a cut. A list whose places a wrong clock has put ahead is not helped.

**Test.** `tests/cases/replica-01`.

**Cost.** The places of a list that was edited at such a disk take 9 bytes from then on, where they took up to 4.
