# A removed machine could not come back in another region

**Found by** a model testing the operator's tools. A node joined the wrong region, and was removed and emptied. Its empty folder was then refused as "of a node in east".

**Cause.** `number_at_address` gave it the removed node's number, whatever the region.

**Fix.** A removed node's number is taken only in its region. Elsewhere the machine gets a new one, and waits for `node add`.

**Test:** `admin-08-removed-node-cannot-return-in-another-region`. It costs nothing.
