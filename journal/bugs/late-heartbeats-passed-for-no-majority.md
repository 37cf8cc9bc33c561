# Late heartbeats passed for a lost majority

Found by the audit, on a machine with far more work than cores: claims got `no_majority` with no fault.

**Cause.** A link is down once a heartbeat is a quarter of a second late, and stays so for two seconds more if the later ones are as slow. A node with three links down refused claims at once.

**Fix.** The mesh also says whether a link that is down may only be late (`DirectLink::may_be_late`). That holds for 0.6 s after its loss, for 1.5 s if the peer is heard,
and for as long as both ends hear each other. If such links would make a majority, a claim waits 0.8 s, or 3 s once it has been offered. It then gets `overloaded`.
A link also [stays up while frames arrive](sudden-cap-passed-for-a-cut.md).

**Test.** `a_starved_node_does_not_deny_its_majority`, `a_claim_outlasts_a_moment_without_heartbeats` and `a_node_that_is_not_heard_soon_says_that_it_has_no_majority`.

**Cost.** Just after a true cut, a refusal comes up to 0.7 s later, and so does the client's next try.

**A minority said `overloaded`.** A review of the documents found that this fix broke a guarantee: for two seconds after a cut in one direction, the 0.8 s ended before the doubt did.
Now a claim gets `overloaded` only if heartbeats pass both ways with a majority (`DirectLink::is_surely_late`). Otherwise it waits until the mesh knows, which is 1.5 s after the loss at most.
`a_minority_says_no_majority_however_young_its_cut_is` shows it.

**What is left.** In one history, three peers get no CPU for two seconds. In another they are cut off. The node hears the same in both, and in the second must refuse within a second, so it says `no_majority` in both (`known_issue_starved_peers_do_not_pass_for_a_lost_majority`).
A request that a starved node has begun, and cannot finish in five seconds, ends as `unknown`.
