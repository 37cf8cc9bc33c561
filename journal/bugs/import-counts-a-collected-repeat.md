# An import counted an edit again whose id both sides had collected

Its author had listed it as a known issue. An add that was sent to both histories came back after the cluster had removed it. A repeat in the cluster stayed though the folder had removed the edit.

**Cause.** An old row has no time or number, so it was never looked up among the forgotten ids. The search had been told to avoid both cases.

**Fix.** The two memories are compared with each other (`items/import/repeats.rs`). A writer's id or number in both is one edit. If only 16 bits or a watermark fit, the object is in doubt, and `--count-possible-repeats` overrules that.

Ids that nodes made have only a watermark. So if both sides have collected some, and the cluster has edits of its own among its collected ones, every old row that only one side has is in doubt.

**Cost.** More doubts where both sides have collected edits of format 4, or edits that came without an id.

**Tests.** `imports.rs`, and `import_search.rs`.
