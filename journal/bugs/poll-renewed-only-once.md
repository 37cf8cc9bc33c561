# A poll of the feed renewed its credential only once

Status: fixed. A model testing the libraries saw it with credentials of 3 s.

**How it showed.** In Python and TypeScript, a poll that outlived two credentials failed with `unauthenticated`.

**Cause.** Each call had one renewal, so that a bad credential could not make it loop.

**Fix.** A poll renews again if the last credential has lasted a second.

**Test.** `libraries-40`.
