# Which rows on losses are bugs

A model that had not written [epochs](epochs.md), the lasting receipts or the refusals of import went through the README's rows and the changed checks.

## The rows

A row stays in the README if a client gets a wrong answer that the fault model does not state.

| Row | Verdict | Why |
|---|---|---|
| A list reads as empty once rot has taken every trace of it | A limit | Its edits have died with their last copy, as on an emptied disk. To refuse would close every empty list of the shard |
| `sync: all` misses a snapshot behind a cut; a void folder keeps its edits | Limits | Nobody can wait for a copy that runs unknown, and the edits can be brought back |
| Stamps stay ahead after all clocks were | A limit | A stamp cannot fall along its list |
| An erase leaves the name | A limit | The API says so |
| Edits are called lost though none is, in two ways | Cautious reports | Exit 3 means lost or unproven |
| A removed item comes back from an old disk | A bug | It also does in format 6, if the add was collected before. That now has a test |
| A lost claim runs again after the clocks have fallen back | A bug, [since fixed](#the-clocks-that-fell-back) | A story showed it, with clocks that were 200 s ahead |
| Two losses within one minute share a lineage | A bug, since fixed | A lineage is now [a second of the clock](epochs.md#tokens) |

## The checks

The simulator excused `session_lost` for any token with a turn, in any shard that had ever been set back. A session that was lost again after it had dropped its token would have passed.
Now some replica must also be in another epoch than the token. `operators-18` still let the token of a given-up claim be served, and now demands `session_lost`.

The audit excuses `session_lost` for any token from before a loss, though it may have seen no turn. It cannot tell: a collection takes a turn and no position.

## A wrong guess

A lineage bars ids from when its own replica first found damage. A replica that was cut off may have found it long before the others took the lost claim, and that bar is indeed too early.
But when rows rot everywhere, each replica also raises the shard's horizon, and the latest stands. No story got past that. `a_given_up_claim_does_not_run_again_though_one_replica` holds it in place.

## A refilling node served the token of a given-up claim

On real nodes, after an upgrade and an accepted loss, one disk was emptied again. For about a second that node showed Ann "bob has milk" under the token of her own win.
The shard's epoch is in its record of losses, which peers send a round of progress after they learn that it is lacking. A small shard is refilled before that.

A first fix waited only while the node was refilling or unverified, and the story still failed: both had ended. Now a token with a turn waits from when a peer in reach has spoken of another record, until one has come.
That happens once after a start, and only in a shard that has had a loss. `a_session_is_told_that_its_claim_was_given_up_at_a_node_that_is_refilling` shows it.

## So did an old disk behind a cut

That wait ends with the peers' reach. An old disk fetched the list for another reader, was cut off before the record came, and showed Ann "bob has milk", not even as `unverified`.
It is a wrong answer: one disk was old, and the node had just spoken with peers that knew.

Now every answer to a fetch names its shard's epoch, and the asker takes that before the list. It costs nothing in a shard that has had no loss. `an_old_disk_that_is_cut_off_after_a_fetch` shows it.
An old disk that reaches nobody has only the history from before the loss, and cannot know of it.

That left two ways, and stories showed both. An old disk, or a sound one that had missed the operator's word, reached the token's turn by Raft's entries, which named no epoch.
And the epoch waited for a checkpoint, so a crash kept the fetched list without it. Now every message that can bring entries names the epoch, and it is logged ahead of them (`recovery/hindsight.rs`).

| Not built | Why |
|---|---|
| The epoch in each entry | The leader must know it first, so votes need it anyway |
| The epoch in the digest of lives | Replicas date one acceptance differently, and could elect nobody until they agreed |

## The clocks that fell back

A lost claim may be from any time that the clocks showed, and its repeat at that time looks like a new id. So a loss bars all that time, and a minute on each side.
Each node keeps those times as intervals (`host/clock_history.rs`). It stores them with each checkpoint and at each leap, and tells them to whoever rejoins, so one disk is enough.

The first version failed 2 of 150 seeds with a total loss, and 23 of 100 with leaping clocks too: a blip from long before closed lists after the loss. It added a minute for a stale trace, which is gone, and it took a leap of the uptime for time shown.
And it barred times in which nothing had run. Now a replica that has the whole log after the fall *witnesses* those times, and then only the ids that are known to have run in them are barred.
A leap ahead withdraws that word, but a peer that was down meanwhile can bring it back. That matters only if the clocks show the very same times again.

The same bug had a second form. If the clocks fell back after the acceptance, ids of the present were let through so that the shard would not close, and the repeat was one of those.

| Not built | Why |
|---|---|
| One bar, up to the latest time shown | Clocks that were a month ahead for a second would close the shard for a month. `a_loss_that_was_accepted_while_all_clocks_were_ahead` forbids that |
| Refuse ids from a skipped time when they first come | Time spent down looks the same, and devices queue right ids in it |
| Write the time every few seconds | A quiet node would never leave its disk alone. A node with any traffic makes checkpoints |

With a total loss, leaping clocks and wrong devices all forced, 4 of 200 seeds still demand a claim at a barred time. In each, most clocks had shown a time within a minute of it, and not every replica had witnessed that.
To go by the known ids whenever no log is lost changed none of the four.

**Left.** An id from a time that no disk knows the clocks to have shown. [The faults page](../docs/faults.md#what-no-store-can-tell) has it. A fall of under 10 s is not noted, since a link that lags looks the same.
