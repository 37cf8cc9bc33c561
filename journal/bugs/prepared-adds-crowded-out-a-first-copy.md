# Prepared adds crowded out the first copy of a remove

Status: fixed. It was found by a model testing the libraries.

**How it showed.** A `remove` ended in Unknown, and its client prepared 10,000 adds for other lists. The repeat then took milk that Bob had added since.

**Cause.** Prepared increases shared the room for first copies, though the documents count only edits that take something or end in Unknown.

**Fix.** Increases have as much room of their own.

**Test.** `baskets-02`.

**Cost.** A client may hold twice as many copies.
