# A review of old ids beside the row

Can an edit count twice or be lost, or replicas differ, through a [thin list](old-ids-beside-the-row.md)? On sound disks no way was found.
Both faults below need rot in a list's blocks of ids. The review was mostly by reading, in the simulator alone, and took under half an hour.

## A waiting read was shown an empty list

A list that finds its ids lost starts from nothing. New requests are then screened, and get `behind`. Those that waited in its slot had been screened already.
After a restart every read waits for the peers, so a read without a token was shown an empty list: marked `unverified` behind a cut, and unmarked
when all five replicas had lost the blocks. With a lost row in place of lost blocks, the same stories give `behind`.

By reading, a leader could also give its waiting offers the first turn of the empty list, and an outvoted list had the same gap. No story shows either.

A list that starts from nothing now turns away its waiting reads and ordered requests, and forgets the offers that it has not proposed.

## The items go with the ids

If every replica loses the blocks, the list answers `behind`, and after `accept-loss` it is empty. Its row, with the items and claims, was sound everywhere.
With one region, one disk is enough. A hole among the outcomes used to cost only outcomes. [The row is now kept as a spare](spare-rows.md).

The row could stay, with one stretch of time in place of the lost ids, so that any id from before the boundary is refused. Replicas must agree on that, so it needs an entry.

## What held

| Question | Why it holds |
|---|---|
| The short merge and collection | `Ids::end` counts the boundary, so an old id never passes for new by the outline. Spilling and restoring drop the outline. An old id that got past the gate would stop the node, and not count |
| A crash between writes | Row and block are one write. A block that is retired and written again under one key keeps the later value |
| An entry that waits for ids at a new leader | The leader proposes nothing until the list has taken its inherited turns |
| Expiry | A thin list drops none of its own ids, and replays the days on the spilled ones alone |
| Imports | Their rows are dated 0, so they make the list whole |
| Going back before finalising | Nothing spills before format 6 |

New stories cover a late copy that is replayed onto a thin row, a repeat behind a cut, a restart during the repair, a backup after the repair, and a change of leader beside slow stores.
Erases of thin lists and migration have no story. Until a replica's lost blocks are repaired, a backup can fall short, and says so.

## A word for an heir whose copy is complete

No way was found for an old or empty disk to gain by it. The exemption still needs the very files to which the seat passed, no hole, no sign of harm, and no peer that knows
of the heir's having counted. It matters only once all peers have answered. A snapshot from a moment earlier, while the heir was copying, was exempt already,
and what a word may stand for is unchanged. Only one seed tests it, and seeds shift, so it needs a story.

## Three checks

- **The oracle's void removals** are as strict as before: it still demands one exact view, and the search demands over 50 voids in 1,000 histories. `docs/api.md` tells the rule only for a `set`.
- **The last collections on day 1000, and 32 days apart, are weaker.** They end every wait in every history of format 6, so a row that waits for no reason passes.
  With the leap only where an awaited edit never came or a disk was lost, eight of the first 5,000 histories of `rebound_edits` keep garbage, among them 338 and 709.
  The five that were read have an erase. None keeps an item's name. [The cause](bugs/mask-missed-the-edit-that-it-awaited.md) has since been fixed, and the stricter check is back.
- **Two pauses and 100 ms for the queue of a capped link** is not as strict as the one pause that the test first had and missed by 2 ms. Where both ends pause it allows
  four pauses, so 4.1 s. The first bound should return, with what misses it mended or listed.
