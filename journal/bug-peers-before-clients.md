# A node serves its peers before its own clients

Status: open. No fix has been tried.

## How it showed

While [a thousand nodes](thousand-nodes.md) were being loaded, one was so busy with its peers' edits that it shed nearly all of its own for 45 s.

## Cause

Peers' edits are taken until the queue for the log is full, and a client's edit is refused once that queue is full, or sooner.
A worker also takes all the frames that have come, but requests only for a limited time in each turn.

## Fix

None yet. Peers' edits could stop at a lower bound than clients', since they are sent again. But a replica that drops them must catch up,
which costs more than merging them, so that needs measuring at the peak.

## Test

`known_issue_a_flood_of_edits_from_peers_gets_a_clients_edit_refused`, in `crates/replica/src/spread/edit.rs`. It shows the queue for the log, and not the time in a turn.

## Cost

None so far.
