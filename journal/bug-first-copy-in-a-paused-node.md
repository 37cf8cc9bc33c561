# A copy of an edit waited in a paused node, and counted again

## How it showed

A client sent an edit to a node that was paused, got no answer, and sent it again elsewhere. The node woke 80 s later and passed the
first copy on. An `add` was bought twice, and a `remove` took an `add` that came a minute after it.

## Cause

Replicas forget an edit's id 62 s after they all have the edit, and nothing limited the age of a request.

## Fix

A worker refuses an edit with `overloaded` (`held_up`) if it has evidence of a delay of over 2 s, and the id is not plainly young
(`node/src/worker/delays.rs`). There are two kinds of evidence:

- The worker itself has not run for that long, or the node took over 10 s to start with its ports open. Requests may then come out of
  the sockets for a while, so this lasts as long as the stall did, up to 10 s.
- The node that first took the request stamps it. That shows a delay in a relay or on a slow link. A stamp is made and read only
  while no region's clock is behind, so a wrong clock alone keeps no edit out.
  A client may give an earlier stamp, the time of sending, which shows a delay in a gateway too. The three libraries do, by the clock that the node last showed them.

A replica refuses too. When it wakes it may take the entry that forgets the id before it reads the request. For the same reason
it refuses an edit that was waiting for its list when the pause began (`an_edit_that_waited_through_a_pause_is_not_taken`).

## Test

The unit tests of `delays.rs`. On real processes, `edits-02-first-copy-in-a-paused-node` and `clocks-05-paused-node-passes-an-add-on`. `edits-10-first-copy-in-a-gateway` holds up the Python and TypeScript libraries' copies.

## Cost

For up to 10 s after a pause, the node refuses edits whose ids are old or from a wrong clock. A library on a device whose clock is over 10 s slow
has its first edit refused once, and sends it again. Each edit costs three more readings
of the clocks (not measured). Calls that are passed on carry the stamp, so the version between nodes is now 5.

## What remains

A copy that is held up before it reaches a node, and does not say when it was sent, looks just like a new edit from a device whose clock is
slow. That one must be taken, so this one counts again. `edits-10-first-copy-in-a-gateway:unstamped` shows it, and is expected to fail.
The same holds for a stamped copy while some region's clock is behind, or has not been heard since the node started.
