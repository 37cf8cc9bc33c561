# An import skipped a backlog that a claim had overtaken

| | |
|---|---|
| Found by | A model testing the operator's tools |
| How it showed | None of a dead node's 10 adds to an old list came in, with exit code 0 |
| Cause | A restore joined every object's vector into the shard's, which so claimed all earlier edits of that origin |
| Fix | A restore of format 5 keeps the shard's own vector. Into an older one the edits come under an alias, if the list cannot have had them |
| Test | Case `tools-10`; `import_search` with a vector that claims too much |
| Cost | See [the design](../imports-in-doubt.md) |
