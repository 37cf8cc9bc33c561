# A node served its peers before its own clients

Status: fixed

## How it showed

While [a thousand nodes](../thousand-nodes.md) were being loaded, one was so busy with its peers' edits that it shed nearly all of its own for 45 s.

## Cause

Peers' edits were taken until the queue for the log was full, and a client's edit is refused once that queue is full, or sooner.
A worker also took all the frames that had come, however long that took, but requests for only 2 ms in each turn.

## Fix

- Peers' edits count for at most three quarters of whichever bound a client's request is held to (`host/outbox.rs`). They are dropped at
  the same length of the queue as before, so no replica has to catch up sooner. Claims' messages no longer fall to such a flood either.
- Live frames queue in the worker, and a turn takes 8 ms of them, or as long as its other work takes. Requests get 2 ms, or a quarter of
  what the live frames took (`worker/lanes.rs`).

Four peers merge each edit. So at these shares the clients of five equal nodes cannot make edits faster than they are merged.

## Test

`a_flood_of_edits_from_peers_gets_no_clients_edit_refused` in `spread/edit.rs`, and `under_a_flood_of_live_edits_turns_stay_short_and_clients_get_a_fifth_of_each` in `worker/lanes.rs`.

It was also tried once by hand. One node's worker ran at `nice` 12 beside a busy loop, while three other regions took 10,000 edits a second between them.
Of 3,000 edits by its own clients, 1,364 succeeded before the fix, and all after it. It needed no catch-up in either run.

## Cost

The log's queue can be a quarter longer, and up to twice as long again with objects that claims have fetched. At a node that cannot keep up, peers' edits show later than
they did. If they fill their queue they are dropped and caught up on, as before. Speed at the peak was not measured.
