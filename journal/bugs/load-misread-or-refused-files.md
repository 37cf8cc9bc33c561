# A load misread some files, and refused some exports

A model testing the operator's tools found it.

**How it showed.** Of a key that came twice, the last counted. A `claim_ends` in seconds passed for long ago, and its claim was dropped. A byte order mark was no record. An export was refused if it had a quantity over 1,000,000,000, or a claim whose item had been removed.

**Cause.** The file was read leniently, and each part was sent as the one request that fits the usual case.

**Fix.** A repeated key or list, and an end that is not in milliseconds, stop the load at their line. A large quantity is a `set` and adds, which is safe now that a run sees all earlier ones. An item is added for its claim and taken away again, with a field by which a later run finds one that was left behind.

**Test.** `loads-05`, `what_could_be_misread_is_refused`.

**Cost.** About 50 bytes of memory for each list's name.

**Left.** No load can make a claim whose holder is unknown: it is named. A list that merges have taken beyond 50,000 items or 16 MiB is refused.
