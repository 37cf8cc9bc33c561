# Erasing a list

**The problem.** Two hours after an erase, its text must be on no connected disk, even while a region is away. But a list
keeps spent rows until every replica has them, since those rows are what stops a late copy from counting again. Outcomes
stay for an hour or a day so that nothing runs twice, the store appends, and a quiet log is never cut.

| Option for the rows | Why not |
|---|---|
| A checkout that also takes the list's fields, and the usual collection | Collection waits for every replica. One absent region keeps the text on the other four. |
| Drop the rows at once | A repeat of an erased add counts again. So does an add that an erased removal had seen, when its replica returns. |
| Encrypt each list, and drop its key | Every edit pays, and the key is itself replicated data that must be erased. |
| **Mask the rows** (chosen) | They keep their ids, dots and bindings under a hash of their item. A list that was never erased pays one flag test for each edit. |

The options were argued, and only the last was built.

**Outcomes** keep their id and position, and lose the rest. The checkpoint that stores the erase rewrites them first, so no
stored list has earlier outcomes with text, and neither has a backup.

**The store** rewrites a shard that has been told to purge, at most every 15 minutes, so that a stream of erases costs four
rewrites an hour. The order to purge is a row, and so outlasts a crash. **The log** begins a new file every 20 minutes, and
the old ones go with the next checkpoints. That holds whether or not anything was erased, so no state has to survive a restart.

## What the checks found

- The lattice's oracle: a row that waited for an edit to come waited for ever, once that edit was masked.
- The simulator, which searches every byte of every disk: a checkpoint also stores the Raft entries that are not yet applied.
  The erase's own entry carries edits. So a shard now purges until it has stored a checkpoint beyond that entry.
- The simulator again: replicas compare their stored outcomes, and one that had stored an erase called a slower peer damaged.
- The log's spare copy of a quiet worker's last batch kept its text. A renewal now drops a copy that is no longer needed.
- An older fault: after a start from a log with a hole, a shard that had moved away kept the whole log from ever being freed.

On three real nodes with time sped up, one of them dead, two erased lists were in no file of the other two after 20 minutes. That was one run, by hand.

## Limits

Hashes of short names can be guessed while they last. A file that was set aside as damaged is left to the operator.
`apps` is a feature that no seed draws by itself, so that the seeds which other tests name keep their meaning.
