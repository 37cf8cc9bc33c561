# A load added to what its node had not seen

A model testing the operator's tools found it.

**How it showed.** Lists had milk 2, the file said 2, and a load through a region that lacked those adds left 4. A corrected file left the first file's larger quantities.

**Cause.** Each `set` came from a new session, and so replaced only what one replica had.

**Fix.** The session first reads the list from every region. See [the decision](../loading.md).

**Test.** `loads-02`.

**Cost.** As for [the second load](load-counted-lines-twice.md).
