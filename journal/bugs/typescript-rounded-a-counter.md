# TypeScript rounded a counter beyond 2^53

Status: fixed. It was found by reading.

**How it showed.** 9007199254740993 was given as 9007199254740992. That takes nine million of the largest additions.

**Cause.** `JSON.parse` gives a number.

**Fix.** Reading such an amount throws. Failing the call would hide the outcome of a `take` that has run, and `bigint` would break every program.

**Test.** `clients/typescript/test/counters.mjs`.
