# An old node ignores `expect` and `exact` over plain gRPC

A model that reviewed those conditions found it. It is open.

**How it shows.** In a rolling upgrade from format 4 or 5, a generated client sends a checkout with `expect` to a node that is still old. That node buys whatever is on the list.

**Cause.** Protocol Buffers skip unknown fields, and the old build cannot change.

**What a new build does.** Its nodes refuse both conditions until the format is written, and its libraries use calls that an old node refuses. [`finalise`](finalise-ended-too-soon.md) ends only once every member has the format, and [a removed old node stops](old-build-served-on-after-a-rename.md).

**Why nothing more was built.** The request goes from the client to the old node, and no new code sees it. The entry that the old node offers to the leader has the bytes of a checkout with no condition.
So a new leader could stop it only by refusing every checkout from an old node, and a rolling upgrade must fail no request. Moving the fields to new calls would break each program that sends them now, and would not help those that are already built.

**Test.** `finalising-05`, which is expected to fail.
