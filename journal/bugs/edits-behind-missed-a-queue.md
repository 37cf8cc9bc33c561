# `edits_behind` missed the edits that waited in a queue

`trellis_edits_behind` read 0 while [27 s of edits waited](pause-passed-for-a-full-link.md) at their origins. An operator or a benchmark would have called the cluster level.

## Cause

It compared a replica with its peers' reports of progress, and only during a catch-up. A report travels behind its sender's edits, so it never names one that is still on its way.
If all of a node's links lag, no third replica can name them either.

## Options

| Option | Why not |
|---|---|
| Count outside catch-ups too | It still misses the queue, and is never 0 under load, since a third replica's report names edits that are milliseconds away |
| Send progress in the order lane | It would overtake the edits, and start catch-ups. And that lane would carry a report for each shard each second |
| Count at the origin | The node that is behind would still say 0 |
| **The origin tells a peer its latest dot, in the order lane, while that peer has not reported what was made two rounds ago** | Chosen. A sound cluster sends nothing. A lagging shard costs under 20 bytes a second for each peer |

What is told holds for 4 s, so an origin that loses those edits leaves no count behind. It decides nothing: no catch-up begins for it.

## Test

`a_replica_reports_the_edits_that_wait_in_a_queue_on_their_way_to_it`. On five real nodes whose links were capped at 0.2 Mbit/s for 20 s, the count rose steadily to 29,500, and was 0 within 8 s of the cap's end.

## What is left

A lag of under three seconds may not show. The message needs format 6.
