# Ids from ahead: edits were refused for them, and outcomes kept for a day

## How it showed

- A node that restarted behind a cut, with its clock two days back, answered `invalid` to edits whose ids were right.
- Claims under ids from 23 hours ahead kept their outcomes on every disk for a day, and no household paid for that.

## Cause

One rule at the door refused every id from over a day ahead, by that node's clock alone. An edit needs no such rule, since nothing is
kept by the time in its id. An outcome needs a stricter one, since it is kept until an hour after that time.

## Fix

The door no longer looks at the time. A replica refuses a *new* ordered operation whose id is over 90 minutes ahead, and only while it
can order, so that its clock is a majority's. While the clocks are in doubt it allows a day, as before. A repeat gets its outcome
whatever its time. A household pays from its allowance of disk for an outcome whose id is over five minutes ahead.

Since only a shard's own checkpoint [lets its outcomes go](one-horizon-for-all-shards.md), a shard that has fallen quiet writes
one more when its last outcome has expired.

## Test

`an_id_from_far_ahead_serves_an_edit_but_no_ordered_operation` among the end-to-end tests, and the cases
`clocks-07-slow-clock-refuses-edits`, `audit-03-slow-clock-refuses-edits`, `clocks-06-ids-from-tomorrow-keep-the-disk` and
`security-06-outcomes-for-a-day`.

## Cost

A device that makes its own ids, with a clock that is between 90 minutes and a day fast, can no longer claim. The libraries take
the nodes' time. No format changed.
