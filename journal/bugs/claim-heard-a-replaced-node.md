# A claim took a replaced node's word for its region

Found by a model testing ordered operations on real processes. A second one showed it for ordered reads and checkouts.

**How it showed.** A claim came out `absent` with `unheard` empty, a second after west had acknowledged the add. With `sync: all` it did the same.
It took two partitions. West-1 and central-1 were cut off until west-2 had replaced west-1. West-2 was then cut off and took the add. The first partition healed, and the claim reached central-1 before the news did.

**Cause.** Central-1 polled west-1, which reported that it had nothing. Central-1 learnt of the heir before the commit, and kept that report. For `sync: all` it had fetched from west-1.
A leader that was out of date could do the same, since an heir took edits as soon as three other seats knew of it.

**Fix.** [Three rules](../who-speaks-for-a-region.md), with no change of format. That page has the cost.

**Tests.** `rules/replacing.rs` has a story for each rule, the model `heirs` searches them, and `members-25` runs the two partitions on real processes.
