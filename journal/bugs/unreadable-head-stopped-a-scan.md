# A list's head that could not be decoded stopped the node

Left open by [the fix for outcomes](unreadable-outcome-stopped-the-node.md). Only a defect, or rot in memory, gives such a row a good checksum.

**How it showed.** A peer's catch-up scanned the store, and the node panicked, at every try. A backup and an import would have too.

**Cause.** Only a read of that very list took such a row for lost.

**Fix.** Every job sees the row as a hole of one key, which is repaired or reported like any other. A backup that meets it is not whole, and an import says that the folder has a hole.

**Test.** `a_head_that_cannot_be_decoded_stops_no_scan_and_is_repaired`.

**Cost.** A job decodes each head that it reads once more.
