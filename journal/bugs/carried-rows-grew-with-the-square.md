# A checkout took a node past its memory

Status: fixed. No release had it. Found by a model testing the core.

**How it showed.** A session made 5,000 adds behind a cut, and 5,000 decreases at the majority. A checkout then took 20 s, and 530 MiB of 256.

**Cause.** A carried decrease that others had displaced from the receipt got the names and spans of all those others.

**Fix.** At first it got only those of the first 16, and of the ones that took its share. That [gave a wrong quantity](displaced-decrease-took-nothing.md), so it now refers to the others by a number.

**Test.** `tests/cases/replica-10`.

**Cost.** None that is known.
