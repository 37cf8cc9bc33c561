# A review of the short paths

Several changes gave common calls a way around the general code. A second reader went through them for losses and wrong
answers, at a2f58d82, and found none. This records why each seems sound, what was run, and what nothing checks.

## What was read

| Path | The question | Why it holds |
|---|---|---|
| Requests in place (384efcac) | Is the credential judged for each call? | `Door::sort` does that before it defers a token. A call that fails goes the old way, and so gets the old error |
| | Is the session whole after `NotHere`? | Only that answer passes a call on from the host, and it opens the text again. The other uses of the session after an answer are for watches and ordered calls, which never travel sealed |
| Uncopied answers (90d991a0) | Can `take_at_hand` panic? | Only the pipeline's body has a lower bound without an upper one, and it has that only while it holds a part |
| Kept bytes (f2abf295) | Can they go stale? | Each place that changes a view or a position sets `changed`. `give_up_copies` does not, and changes no view. A fetch sets it only if the frontier or the index moves, and a repair sets it when it ends |
| The same token | Across an epoch, a dispute or an upgrade? | It needs format 6, the first epoch on both sides, no doubt, a clear shard, and a frontier that equals the object's |
| `Token::reread` (dd1efae7) | Is anything left of another session? | It takes both structs apart by name and writes every field. A token whose reading fails is not used |
| Raft without `Ready` (6a0b81b0) | Is a record logged before what depends on it leaves? | The steps have the order that they have in `raft` 0.7.0, snapshot before entries, and the outbox holds a turn's frames until its batch is synced. No steady append is taken while a snapshot is pending |
| One sender (3b582f0f) | Can a frame leave early, or never? | The sender gets frames only after the outbox has let them go. Whoever ends the last first half sends, and a worker does not go to sleep while frames wait |
| The short collection (6a8f62f9) | Does it restate the count rightly? | Whatever makes a removal void or open, or a row carried, is in a part of the binding or a part number that a plain row lacks. The one exception, a set that names a removal, goes the general way |
| The client's wire and the ledger (6f4e7013, 1d31ba2e) | Is the ledger as strict? | No rule has changed. Bytes that are no list count as a read without one, which is a violation, and so is a name that is no text |

## What was run

All on the release build, over the pipeline, with a client generated from the `.proto` file.

**Credentials and odd tokens.** Sixteen cases, each with two reads, an add, a change, a set and a remove: another prefix,
a credential for reading, one that expires while its stream is open, another list's token, and tokens that are cut, padded,
prefixed, joined or over 1 KiB. Every answer had the code that 3192f28e gives.

**Sessions against a model.** Ten nodes, and 200 lists with one session each, which shared batches and moved between
nodes. Each sent edits, fields, claims, releases, checkouts and erases, and each read was held against a dictionary.

| Meanwhile | Reads answered | With the same token | Wrong |
|---|---|---|---|
| Nothing | 37,640 | 25,047 | 0 |
| A region cut off, a heal, then 5% loss | 27,906 | 18,569 | 0 |
| A node with another number of workers joins, twice | 45,875 | 29,995 | 0 |

In each run with a join, one call ended as `unknown`: a read, and a release. A release did so on 3192f28e too.
The read's cause was not found. A claim with `for_s` left the answers in two regions when it ended, and its position showed.

## What is weak

- **The release build has no guard on kept bytes.** A future change to a view that forgets `changed` would be shown wrongly until
  the list's next change. The simulator compares views, but only those of reads that it answers at once.
- **`take_at_hand` rests on a convention.** A layer that passed on its body's `size_hint`, and could be pending, would end the process.
- **A message that cannot be decoded now costs more.** A host drops the rest of its frame, and that is now several
  frames from the peer, up to about 4 KiB for each worker. The protocol takes it for packet loss.
- **The early return in `Items::bind` has no twin in debug builds**, as the short merge and collection have. It was only read.
- **The client hands over a message's encoded reads after its other answers.** A read that came just before a checkout's answer
  is then of an earlier round, and its items are not compared.
- Nothing here shows that a run reached the reopening after `NotHere`. No run killed a node, mixed builds or had two sessions on a list.
