# An offer waited for a candidate that had lost

Found by a story, while [hot lists](hot-list.md) were measured. When a busy leader was cut off, some claims waited 1.35 s where others waited 0.6.

**Cause.** Claims are offered to a candidate before it has won. If two stood in one term, the offers to the loser counted as under way until their timeout, since only a new term ended that.

**Fix.** An offer also ends when another seat leads its term (`Ask::live_offer`), and the shard looks at its waiting claims when the leader changes. The new offer is like one after a timeout, so no rule of the protocol changes.

**What is left.** `known_issue_a_leader_is_replaced_quickly_at_whatever_moment_it_is_cut_off` still fails: at one moment claims wait 0.67 s, and at another 1.5 s.
