# Collection filled narrow links, and starved other lists' claims

Status: open, and no fix was tried. A model testing the network found it.

**How it showed.** In `trellis demo --bandwidth 2`, each region made puts of 1.1 Mbit/s for 30 s, each on a list of its own. All along, 20 other lists a second got an add and a claim.
Those won until 45 s after the last put. Then 10 of 400 did, and the rest got `overloaded` or `unknown`. The run ended 20 s later.

**Cause,** from metrics and reading. Idle lists get entries of their own (`order/tidy.rs`), which carry their edits again in the order lane. Claims are shed for a full link, and those entries are not. In 10 s there were 816, and 24.6 MB were sent.

**To try.** Begin no such entry while there is a backlog to a majority.

**Test.** None. The reproduction takes 100 s and idle cores. On crowded ones its control failed too.
