# An idle list got Raft entries for ever

Found by a model tracing failing seeds: 430001328 and 510015911 on 5a63d1f7. It was not run on real processes.

**How it showed.** Replicas never fell silent, and a much-edited item was never summed. No call failed.

**Cause.** A lost node had left edits that no replica's progress names. Those age only once their list has had no entry for an id's life. The item's sum waited for one of them, so it sealed again, which asked for another entry.

**Fix.** The sweep gives a list no entry of its own while that would only keep such edits young.

**Test.** `a_sum_that_waits_for_a_lost_nodes_edits_lets_them_age`. Stories that I wrote by hand did not show it. Of 300 random ones about one in eight did, once ids lived for only a second or two, and none does with the fix.

**Cost.** One more cut is worked out in a sweep's visit that has nothing to drop.
