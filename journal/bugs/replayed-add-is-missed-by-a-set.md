# A `set` under a stored id left an add that was replayed under one

Status: gone with [the first lattice](../edits-that-carry-their-meaning.md), since writers' numbers no longer order edits. The rest is as it stood before.

## How it showed

An attack on [a related fix](set-missed-a-settled-add.md) found it in all three libraries. A process stored its token and two ids, added milk 5 under the first, and died.
Another opened the token, repeated the add, and set the milk to 3 under the second id. It then read 8. A `remove` left 5.

## Cause

The node knew the add, and kept it under the first process's writer. The `set` may be a repeat, so it takes only the stored token and its own writer's edits. Neither had the add.

## Fix

A replica that has an edit, and gets it again under another writer, stores one more copy under the new writer and number (`lattice/src/bag/replay.rs`).
A replica that lacked the edit always did. So the new writer's later edits follow it by their numbers, and no token is widened.
The new copy is void: it never counts, even if the first has lost its id meanwhile. Rows keep their form, and the libraries are unchanged.

At first the copy of a counter's negative `add` was written as a list's decrease is, and read back under another name. A test found that later repeats then got `id_reused`. That is mended.

| Weighed | Set aside because |
|---|---|
| Send the `set` with the token of the add's answer | That covers all that the replica has by then, so a real repeat would take other people's later adds, [as another such fix did](remove-after-a-brief-claim.md). |
| Store the copy in every case | It was built. A lower number of the first writer that arrives later sees the new copy as a stranger's, and so as older than itself. A random history then forgave a decrease, and a remove would take its own writer's next add. |
| Let the `set` take the edits that the session's token names | A token names only 8, and every library would have to send a second token. Not built. |

## What is open

No copy is stored, and the edit is missed as before:

- if the replica lacks a lower number of a writer that sent the edit earlier. That number may be on its way, or have been refused, or removed and forgotten.
  A test met this seven times in 170,000 edits, merely by changing nodes quickly;
- for a `set`, if its new writer has an earlier edit of the item that stands, or lacks a lower number. The copy would take those, though the first `set` may be much older;
- if the edit has 8 copies, or has lost its id, which takes over a minute.

On an item with over 256 edits that are not summed, a decrease with `only_seen` does not take from an add that it knows only by the new copy. Likewise, an add that knows a decrease only by its new copy can lose to it.
A fix was built in `bag/long/twins.rs`, which also counted the edits that a row knows by the number of another copy. The test of the late decrease passed, and of 1,100 random stories full of replays on a long item, 4 showed a wrong quantity where 233 had.
But three of those 4 had been right before: `library -4 c replayed; bob +4 a; library +4 c replayed; forget library; library +5 a; library +2 a replayed` showed 15 for 11. Counting only increases so left 18 wrong, some of them new too.
Neither was kept, since each also changes the quantities from which a node replays outcomes after an upgrade.

## Test

`tests/cases/libraries-14-replayed-add-is-missed-by-a-set`, and `edits-33-replayed-counter-decrease`. In `crates/lattice/tests/lattice`: `replays.rs`, the stories with `replayed`, and `so_do_those_with_edits_that_two_writers_send`.
For the open part, `known_issue_a_remove_misses_a_replayed_add_that_follows_a_gap_in_its_first_writers_numbers`, `known_issue_a_late_decrease_misses_a_replayed_add_of_a_long_item` and `known_issue_a_replayed_decrease_takes_from_a_later_add_of_a_long_item`.

## Cost

Such a repeat takes a row, and counts as an edit in the metrics. Every replica counts the item anew for it, as for any second copy. A repeat with a `writer` beside its id looks up the item's copies. Not measured.
