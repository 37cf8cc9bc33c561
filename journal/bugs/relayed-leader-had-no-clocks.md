# A leader behind a relay took and ended no timed claims

**Open. No fix has been tried.** Found by a model testing ordered operations.

**How it shows.** A node loses its direct links to the other regions, and a node of its own region relays for it. It is then paused for 3 s, or restarted.
On each shard that it comes to lead, a `claim` or `keep` with `for_s` gets `unknown`, and timed claims do not end. They stood 25 s past their time when the case stopped looking, and a rival lost to them.
Claims without a time work, and `trellis status` shows nothing. Without the pause, the same broken links do no harm.

**Cause** (read; the control bears it out). `count_clocks` in the mesh takes votes only from direct links that are up, and a pause of over two seconds drops the earlier ones.
With only its own region's vote, the leader can give a claim no start time, and finds none due. `is_fit` ignores that, and a relay nearby adds no distance, so the node is handed its shards back.

**To try.** Carry readings of clocks over relayed routes. Count a node that lacks a majority's clocks as unfit to lead, and say so in its status.

**Test.** The story `known_issue_a_relayed_leader`, and `clocks-13` on real processes. The case failed in its listed words in four runs of four.
It is run by hand, since it needs a shard to be handed back within 70 s. That took about 55, and a busy machine can put it off.
