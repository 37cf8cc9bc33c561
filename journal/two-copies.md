# An edit on two disks

## The problem

An edit is answered after one sync. Teams that compare stores expect a way to ask for more, and the only one was to read the edit back in another region, with its token.
Whatever is added must not slow other edits, and must not refuse one behind a partition.

## Options

| Option | For | Against |
|---|---|---|
| Peers acknowledge changes, and the replica holds the answer | The simulator would run it | A new message, and waiting answers in the paths of every edit and every merge |
| The libraries read back | No change to nodes | Written three times, no help for plain HTTP, and a client must reach a second region |
| The node that a client asks reads back | Needs no flag between nodes | It does not know which replica took an edit that it passed on, and could count one disk twice |
| **The node that took the edit reads back** | The protocol is as it was: a replica shows nothing that is not synced | The simulator does not run a node's worker |

The last is in `node/src/worker/copies.rs`. Other edits pay one test of a flag. The read may not be passed on, or it could come back to the first region.
A long list is left out of its answer. An error from one region sends the read to the next, until the second is over.

The wait is counted among those for peers. As one for the disk, a silent peer would have filled the places that plain edits need.

The libraries take `copies` for a session, and add it as they send. It is in no stored edit, so prepared texts and outboxes keep their form.

## Tests

A test on real processes cuts a region of two nodes off, and demands `copies: 1` from both. After the heal it cuts and kills that region right after an answer with 2, and reads the edit elsewhere.
The audit sends one edit in ten with `copies: 2`, and no longer excuses its loss if only one region was harmed.

`trellis check` goes by the answer. It excuses the loss of an edit with `copies: 2` only if its own disk and another node's were harmed. An answer does not name the second node, so any other will do.

The simulator runs no worker, so `clients/copies.rs` restates the read back. What it tests is the premise: that a replica's answer to a read proves a copy on disk, with all that the edit depends on.
The feature `copies` holds answers back, so no seed draws it by itself, and CI forces it on 240. Twelve ordinary seeds had the same traces before and after.

| Seeds with `--with copies` | Answers with 2, and with 1 | Failed |
|---|---|---|
| 240, from 3000 | 11,601 and 4,153 | none |
| 700, from 0 | 31,691 and 12,204 | none |
| 120, from 3000, with a planted mistake: it answers 2 without asking | | 4: three by `edits_survive`, one by `removals_hold` |

It draws no copies for counters, whose losses a separate tally judges. The benchmark's sessions ask for none.
