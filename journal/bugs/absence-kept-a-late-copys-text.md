# An absence kept the text of an erased put that an old disk had taken again

Status: fixed from format 7 on. It was found by a model testing erasure on real processes.

**How it showed.** A list was erased and collected. A replica on an old disk took a device's repeat of the put, and another region then failed. Two hours later both running nodes had the text on disk. No read showed it.

**Cause.** The last mask had gone, so the entry that agreed on the copy masked nothing. Only a collection took such a copy away, and that waits for every replica.

**Fix.** A leader whose erased list may have such a copy says so in its entries. Every replica then masks the agreed late copies, as it does any other spent row of an erased list.
The entry says it because a list does not know that it was ever erased, and because whether it has a late copy is only a hint that replicas need not share.

**Left.** A copy that an entry gets from a claim's coordinator, and that its leader lacked, waits for the list's next entry or collection.

**Test.** `counts-05`, and `it_needs_no_collection_for_that_from_format_7_on`. The searches set the flag as a leader does.

**Cost.** One pass over the list's young rows in each entry, from an erase until its masks are collected.
