# A checkout took a node past its memory

Status: fixed. No release had it. Found by a model testing the core.

**How it showed.** A session made 5,000 adds behind a cut, and 5,000 decreases at the majority. A checkout then took 20 s, and 530 MiB of 256.

**Cause.** A carried decrease that others had displaced from the receipt got the names and spans of all those others.

**Fix.** It gets those of the first 16, and of the ones that took its share.

**Test.** `tests/cases/replica-10`.

**Cost.** Beyond 16, such a decrease stays idle if none of the adds that those had seen comes to stand, though another's does.
