# Old ids were read all at once

Status: fixed. Found by a model testing storage at the limits of size.

**How it showed.** One late add to each of 200 lists with 60,000 old ids took a node from under 90 MiB to over 370, with a budget of 256.

**Cause.** A thin list counts as cached, so the read of its ids passed every bound.

**Fix.** That read needs [a grant](../grants-for-reads.md) for the memory that the ids will take, which the list knows. It shares the lanes of lists.

**Test.** The tests in `host/grants/tests.rs` hold those lanes to their budget. None of them reads ids.

**Cost.** A late edit may wait behind long lists.
