# A list that rot took with its name read as empty

Written down in the fault model, and called a bug by a model that listed the promises.

**How it showed.** A list was made behind a cut. Rot took that node's store and its log. After the heal the list read as empty everywhere.

**Cause.** A hole without fingerprints was closed once the peers and the log had given their names. Nothing asked whether the log still had all of its own.

**Fix.** A start notes the node's stored edits of which the log says nothing, by the base or else by the log's spare note. If no peer has them when such a hole is closed, and no object has turned up with them once every replica's repair has ended, each empty list of the shard answers `behind` until `accept-loss`.
Two earlier forms spoke sooner: when the hole was closed, and when the gap in the log was weighed. In 4 of 200 and 5 of 1,400 seeds they reported a loss of what lay behind a hole in a peer's log, or did so after the operator's word.
That very edit must also be reported as missing, or it may just lie in a sound row that nobody has read (1 of 400 seeds). A lost base alone does not count, since it hides no name.

**Left.** It goes by the last edit of each life, so a lost list is missed if a later edit of another survives. A restart between the repair and the verdict forgets the suspicion. In both, `status` still says that edits may be lost.
If the spare note is gone too, nothing says that any edit was made. That disk is like an emptied one, but for the report that edits may be lost. To refuse every empty list then would let one dead disk, with nothing lost, stop new lists' reads in all regions.
That refusal was then built, by taking the gap at the log's open end for a nameless edit. The story passed. But 1 of the 24 seeds of `holes_in_logs_and_stores_together_cost_nothing_that_has_a_whole_copy` had a loss reported where no list was lost, and it was undone.
The two histories leave the same bytes on every disk, so nothing narrower can tell them apart.

**Test.** `a_list_that_never_left_its_node_does_not_read_as_empty_though_the_log_has_lost_its_name_too`.

**Cost.** After such a loss, lists that really are empty are refused too. Until the verdict, the shard does not call itself settled while all peers are in reach: 2 of 600 seeds had the loss reported just after it had.
