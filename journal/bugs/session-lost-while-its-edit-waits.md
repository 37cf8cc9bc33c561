# A session was called lost while its edit was reaching a peer

Status: fixed, but for an edit that is on the wire for longer than its node takes to restart and be asked twice.

## How it showed

The simulator began to demand that no session is called lost while a replica has all its edits. About one seed in 700 failed.
In each, a node took an edit and came back on an old or empty disk. A read with the edit's token got `session_lost`, though the edit survived.

## Cause

There were two.

1. The seats' answers could be older than the loss. They said that they lacked the edit while it was on its way. Its node was asked again
   later, and had lost it by then.
2. A peer had received the change, but lacked one that came before it. So the change waited beside the list, and the peer's answer left it out.

## Fix

1. Once a replica finds that the disk behind an edit is gone, it asks every seat again. Only those answers count (`spread/lost.rs`).
2. An answer names the origins whose changes wait at its sender. While any seat names the edit's origin, the session gets `behind`.
3. So it does while any seat merges a large answer or takes an entry [in a job](heal-held-up-other-lists.md), since that may bring the edit.

**What is left.** A frame of the lost disk's last life may reach a peer even after that second question. The session is then called lost, and
its edit still shows. Refusing such a frame would make the answer true, by losing an acknowledged edit that could have been kept.

**A disk that is put back.** About one seed in 3,000 then still failed the demand. In each, an operator put the true disk back while the request was open,
after its stand-in had answered. The asker hears exactly what it would hear if the disk had stayed away, so no store can answer otherwise, and
[the guarantees](../../docs/guarantees.md#sessions) say that such a disk's edits still merge. The demand was wrong. It now lets an answer pass if it was true
at the moment when a disk came back, the request was open then, and that disk has the edits. `a_session_is_lost_only_to_requests_from_before_its_disk_came_back`
tells both runs, and shows that a later request finds the edit.

## Test

`a_session_is_not_lost_by_answers_from_before_its_node_lost_its_disk` and `a_session_is_not_lost_while_its_edit_waits_behind_a_gap` in
`crates/sim/tests/promises.rs`, and `a_session_is_not_called_lost_while_its_edit_waits_for_another_at_a_peer`.
The third rule has `a_session_is_not_lost_while_a_job_merges_its_edits`.
`limit_an_edit_that_outlasts_its_disk_on_the_wire_is_kept_though_its_session_was_called_lost` shows what is left.

## Cost

The first `session_lost` for a disk takes one more round trip, and may come some seconds later while changes wait or a job runs.
An answer to a fetch is two bytes longer, and about eight for each origin with waiting changes.
