# Commands believed another cluster at a member's address

**Found** by reading, in a review of the operator's commands. With a second cluster of the same names at one dead member's address, `node remove` removed that cluster's node, and `status` showed that member as well.

**Cause.** Only `vouch`, `finalise` and a part of `accept-loss` compared the cluster's id. Each caller had to choose the careful method.

**Fix.** `Admin` has no careless one: every request has the `trellis-cluster` header, which a node of another cluster refuses.
The first attempt asked for the id before each order. That took twice the requests, and left a moment between the two.

The same review saw that a node checked a change of members against its own map if the majority's had not arrived in half a second. It now waits 5 s, and then answers `behind`. That part has no test.

**Test:** `admin-16-commands-pass-over-another-cluster`.

**Cost:** none.
