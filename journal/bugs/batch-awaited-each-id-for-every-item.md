# A batch awaited each id for every one of its items

Status: fixed; the waits end from format 7 on. It was found by a model testing edits and their bounds on real processes.

**How it showed.** A batch removed 64 items and awaited their 64 adds. They all came. A batch that awaited ten more ids then got `behind`, and would have for 31 days. A batch of 65 got it at once.

**Cause.** Each item's row has all the awaited ids, and each was counted. A row looked for the edit only among its own item's rows, so it waited on for the other 63.

**Fix.** An id counts once for each request that awaits it, and not at all once it has come. A collection ends the wait when the edit is old anywhere in the list.

**Test.** `counts-03`, and the searches with tiny bounds, which count the waits by themselves.

**Cost.** Two more passes in each collection of a list that has awaited an edit since it was loaded.
