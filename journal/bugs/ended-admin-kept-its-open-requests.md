# A withdrawn admin credential went on working through a request that it had begun

Found by a model testing the node's guards.

**How it showed.** The credential sent a request's head and held the body back. 400 s after its withdrawal the body followed, and copied a shard or renamed a region.

**Cause.** Operations are judged one by one at the door, but any other request was judged once, at its head.

**Fix.** Every route that the door does not judge runs under `Caller::while_good`, which judges the credential before each poll of the handler. A streamed answer is judged at each chunk. See [leases](../leases.md).

**Test.** `security-12`.

**Cost.** A backup fails if its credential expires during a copy.
