# The simulator misjudged which time the regions had shown

Found by seed 412001062 `--with log-holes` on `20a18e74`. **The fault is the simulator's.**

**How it showed.** A minute after an accepted loss, a claim with a new id got `id_expired`, and the simulator had demanded that it run.

**Cause.** A loss bars the times that most regions' clocks have shown, and the simulator waits those out. It took each region's clock for that of its fastest node. A region votes by the median of its nodes in reach, so of two it is mostly the slower.
Here ten clocks were wrong by ten different amounts. The regions' vote was 40 s ahead, and the simulator expected two days.

**Fix.** It waits out each lead that is the regions' median for some choice of their nodes (`possible_votes`). With one node a region, or with nodes that agree, that is the same single lead as before.

**Test.** `the_regions_have_one_vote_unless_the_nodes_of_a_region_differ`. With that change alone the seed passes.
