# Queues of changes were bounded by a count, and a change can be a megabyte

Status: open in part. A model found it by listing what a node keeps in memory, after [two logs](logs-in-memory-were-bounded-by-count.md) had shown the kind.

| What waits | Its bound was | It is |
|---|---|---|
| A node's own changes, to send again | 4,096 for each shard, and 19 s | Also a quarter of the cache, shared out like the Raft logs |
| Changes behind a gap | 8,192 for each shard, each taken for 256 bytes | The same, but a long one counts as many |
| Changes whose lists are being read | 200,000 | The same, but a long one counts as many |
| Changes that wait for their past | 4,096 for each list, and 3 s | Unchanged. **They are in no account** |
| Appends that came early | 1,024 for each shard, and a round trip | Unchanged. The leader's window bounds them, and its clients' accounts bound that |
| Committed entries behind one that is undecided, or whose list lacks a turn | None | Unchanged. **One such list keeps its shard's whole log in memory** |
| Frames for a peer, a worker's inbox, the log's batches, clients' requests and answers | Bytes | Unchanged |

`memory-03` rewrites 160 KB of notes in each of 100 lists, with a credential for all lists, as fast as three nodes of 256 MiB take it.
The node that takes the edits reached 802 MiB before, and 634 and 660 after. Its peers stayed at about 550. The case passes since [a later fix](long-edits-passed-the-budget.md).

Of those 550, the cache had 110 to 130 against a budget of 42: every overwritten text is kept for a minute, and a list that is being edited is never evicted.
The rest is not traced. Our guess is checkpoints, which hold a copy of every changed list of a shard until the store has it, and the allocator's slack.
To try next: count a checkpoint's rows in the cache's books, and charge a recent edit its length where `list_memory` now assumes 128 bytes.
