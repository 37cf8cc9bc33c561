# Waiting for an operator beside one harmed disk

## The problem

A won claim was forgotten if the leader's log had a hole and two disks were put back without a sign, or if two disks were empty and an heir's was put back.
Three disks of five are harmed, but only one or two show it. Stories in the simulator found both, and [the review of the limits](limits.md) named a wait that would end them.

Once all had answered, the replicas believed every disk that showed no harm. They allowed for one silent disk, and only beside two harmed ones of which one named an entry.

## The rule

A seat is *unproven* if it does not count yet, or if no log meets its bar. While the unproven are a majority:

- an entry that a hole names is part of every bar, however few disks are harmed;
- if one of them is empty, outrun or has a hole at its log's end, nobody rejoins by the answers of all. A log whose holes have a note behind them is left out of that majority, since the first rule covers it.

A word for enough restarted disks ends either wait, and so does `accept-loss`. So a claim is forgotten without a word only if *every* disk that had it is put back without a sign, or a disk is both old and holed.
It changes no bytes and no verdict, so it needs no finalised format. A node of the last release still rejoins by the old rule.

Two changes keep sound disks out of the wait. An heir that has its sound last tenant's promises no longer counts as empty, and it takes a word while it is still filling its seat.

## What was tried

| | Result |
|---|---|
| Wait whenever any disk is harmed and a majority does not count | 42 of seeds 0 to 199 stopped. It was dropped for that cost |
| Wait only if the harm could hide an entry | 28 stopped. A hole with a note behind it costs nothing if some log has come as far |
| Also leave out such logs, and founders that have never restarted | **Kept** |
| Go on if all five have restarted, as after a power cut | Not built. `order-07` has the twin with a second winner: two regions lose power first |
| Believe a disk that ends in a clean stop | Not built. It looks sound, since a later life would be known to a peer outside the majority. It takes a new record, and does nothing for a crash |

## Cost

A power cut that also empties one disk, or takes the end of one log, now stops that disk's shards until `trellis vouch --yes`. So does an empty disk beside two other restarts, or beside one with three regions.
Edits and reads go on. If fewer than a majority of the nodes can take a word, it takes `accept-loss`.

The simulator's operator gives those words (`demands/doubts.rs`), only in a shard with a disk that the world has harmed. About twenty stories, three cases and two tests of the binary got a word that they did not need before. So do the random faults of `trellis bench`.

## Tests

`order-13`, `a_shard_stops_if_the_leaders_hole_or_empty_disk_and_two_old_disks_take_a_claim_together` and `a_shard_stops_if_an_heirs_early_snapshot_meets_two_empty_disks`.
The `harm` model now demands safety whenever one disk that had the entry shows any sign, and that true words are enough after two faults. `believe-restarted-disks` and `overlook-one-hole` are the old rules.
