# Finishing a sale: `keep`, `expect` and `exact`

## The problem

A trial of Trellis for a ticket sale and a shop found three things that ordered operations could not say.

- A timed claim could not be confirmed. Releasing and claiming again lost the seat to a polling rival 20 times of 20.
- A shopper who saw one milk checked out, and bought twelve champagnes that another had just added.
- A buyer of four tickets got the last three.

Each is a new kind of step. The protocol is untouched, and no existing step has other bytes or does more work.

## What a checkout expects

| Option | Why not |
|---|---|
| The position, or the token | Edits do not move a position. A token also moves for a note, or for an add and its removal, which change nothing that is bought |
| The items, in the entry | An entry would grow to 1 MiB, cross to four regions, and leave the names in the log after an erase |
| A 128-bit xxh3 of the items | Whoever may add to the list chooses names, and xxh3 has known collisions |
| **SHA-256 of the items** | Chosen: 32 bytes for any list |

The step builds the same view as a receipt does, and hashes that view's items. So what is compared cannot differ from what is bought.

## Old nodes

All three are `invalid` before format 6. That check is in the new build, though, and protobuf lets an old node skip a field that it does not know.
A first version sent `expect` as just another field, so in a rolling upgrade an old node would have checked out with no condition.
The Rust library now sends such calls under their own numbers in the pipeline's `oneof`, which an old node refuses. JSON needed nothing: unknown fields were always refused.

## After an accepted loss

Steps behind a lost turn are taken again, and their outcomes may be lost too (`list/restore.rs`). Nothing may be won twice.

- A keep without an outcome may have extended a claim that was lost. So it reserves its items as a claim in doubt does.
  It may also have shortened one, so its items no longer prove that a later claim must have lost.
- A checkout with `expect` and no outcome may have been `changed`. Its round is not used again, but it ends no claim and takes no item. If it had won, its items show once more.
  No promise forbids that: a checkout whose entry is lost too leaves the same. The other guess would drop acknowledged adds that nobody bought, so this one stays, and `docs/faults.md` lists it.
- An exact take is not judged again by a value that lacks a step. It takes what its outcome says, or without one what it can.

## Tests

One seed in ten has the feature `sales`. It is drawn aside, so the other seeds run as before. The checker holds a keep to the holder and to its new end, a receipt to `expect`,
and `changed` to the list in its answer. It cannot judge a `changed` that is `brief`. The audit draws and judges all three.

Of 1,800 seeds with `--with sales`, one failed: 944 at `0594c519`, with "a sound disk would refuse a word". It is open, and no answer was wrong.
A node had a hole in the store of a shard that it had handed over. That shard does not count as having only rot (`ShardStatus::take_a_word`), so `trellis vouch` would be refused for the node's sound shard.
