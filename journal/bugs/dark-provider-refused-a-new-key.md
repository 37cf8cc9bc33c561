# A node that could not reach the identity provider refused a new key's tokens for 15 s

Found by a model testing the libraries.

**How it showed.** The provider added a key, and one node's way to it was dark. Until that node's fetch had timed out, it answered `unauthenticated`, which is final, and no other node was asked.

**Cause.** The keys counted as current until a fetch had failed, however long ago the last one was.

**Fix.** They count as current for five seconds. After that a token that fits no key starts a fetch at once, waits up to two seconds for it, and otherwise gets `no_replica`. Answering `no_replica` without the wait would have sent every forged token round all nodes.

**Test.** `security-16`.

**Cost.** A key that is used within five seconds of being published can still be refused, if the node had fetched just before. Fetching more often would let anyone flood the provider.
