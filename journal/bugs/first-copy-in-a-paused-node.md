# A copy of an edit waited in a paused node, and counted again

Status: fixed by the new lattice. A list refuses an unknown id that is older than those it has forgotten, so no copy need say when it was sent. `edits-02` and `edits-10` hold it. The rest of this page is about the old lattice.

## How it showed

A client sent an edit to a node that was paused, got no answer, and sent it again elsewhere. The node woke 80 s later and passed the
first copy on. An `add` was bought twice, and a `remove` took an `add` that came a minute after it.

## Cause

Replicas forget an edit's id 62 s after they all have the edit, and nothing limited the age of a request.

## Fix

A worker refuses an edit with `overloaded` (`held_up`) if it has evidence of a delay of over 2 s, and the id is not plainly young
(`node/src/worker/delays.rs`). There are three kinds of evidence:

- The worker itself has not run for that long, or the node took over 10 s to start with its ports open. Requests may then come out of
  the sockets for a while, so this lasts as long as the stall did, up to 10 s.
- The node that first took the request [notes when](jump-of-the-voted-time-refused-an-edit.md). That shows a delay in a relay or on a slow link. A node that passes a request on
  stamps it by the receiver's clock, which every answer shows. If a refusal shows that it had that clock wrong, it passes the request on again.
  So neither clock need be right, and a wrong clock alone keeps no edit out, but for [one that is in hand as it is set](jump-of-the-voted-time-refused-an-edit.md#cost).
- A client may give the time of sending, which shows a delay in a gateway. The three libraries do, by the clock that this very node last showed them.
  So the first node compares it with its own clock, whatever the other regions' show.

A replica refuses too. When it wakes it may take the entry that forgets the id before it reads the request. For the same reason
it refuses an edit that was waiting for its list when the pause began (`an_edit_that_waited_through_a_pause_is_not_taken`).

## Test

The unit tests of `delays.rs`, and `an_edit_under_an_old_id_is_refused_only_if_it_says_that_it_was_sent_long_ago`, at a node that has not heard every region. On real processes, `edits-02-first-copy-in-a-paused-node` and `clocks-05-paused-node-passes-an-add-on`. `edits-10-first-copy-in-a-gateway` holds up the Python and TypeScript libraries' copies.
`tests/cases/clocks-09-passed-on-between-clocks-that-differ` fails unless an edit that was refused for its stamp is passed on again.

## Cost

For up to 10 s after a pause, the node refuses edits whose ids are old or from a wrong clock. A library on a device whose clock is over 10 s slow
has its first edit refused once, and sends it again. So has one at a node that is cut off and whose clock is ahead. Each edit costs three more readings
of the clocks (not measured). Calls that are passed on carry the stamp, and each frame of answers 8 bytes of time, so the version between nodes is now 6.
An edit with such an id takes one more round trip if it is the first that a worker passes to a node whose clock differs.

## What remains

A copy that is held up before it reaches a node, and does not say when it was sent, looks just like a new edit from a device whose clock is
slow. That one must be taken, so this one counts again. `edits-10-first-copy-in-a-gateway:unstamped` shows it, and is expected to fail.
The time in its id cannot help. Take a list that has forgotten an add with an id from 80 s ago. In one history the first copy of that add arrives now.
In the other, a device that is 80 s slow sends a new add, with an id from the same millisecond. Only the forgotten id tells them apart, and remembering it for longer only moves the bound.

A delay between two nodes still goes unseen if the receiver's clock is behind what the sender expects by that very delay, to within 2 s.
That takes a clock which was set back meanwhile, or a first call between two nodes whose clocks differ by that much.
