# Collecting one busy list failed the claims of other lists

Status: fixed.

## How it showed

`tests/cases/security-04-one-busy-item` failed now and then on a busy machine. A minute after one household had begun to add to
one item, a neighbour's claim took over 4 s and got `unknown`. After a long cut, the collection of a list's backlog did the same.

## Cause

A collection reads every row of its list, the young ones too, and counts a much-edited item three to five times. It ran on the thread
that serves all the host's lists. A profile of that case, with 80,000 adds, showed several collections in a row at each node, of up to
0.45 s of processor time each. The next edit then rebuilt the index of names, and the next checkpoint wrote the whole item anew.

## Fix

An object that takes 256 KiB or more is collected by a job on another thread (`replica/src/order/collecting.rs`). So are its
retirements. The job takes the entry with a copy of the object, and rebuilds the copy's indexes. The object itself goes on taking and
showing edits, like that of a replica which has yet to hear of the entry. In the end the copy merges those edits and takes its place.
No rule of the lattice changes, so no quantity can.

Six rules follow from an entry that is committed and not yet taken:

- A new leader takes the waiting entries of an object at once, before it recovers that object's held offers. A decided offer would
  otherwise seem to skip a turn, and its item could get a second winner.
- The object is not fetched meanwhile. A peer that is done would send it whole, and reading that is as slow as collecting it.
- A repair is not told that this replica is behind, if a collection may be the only reason.
- A repair of another list [asks for the later entries too](repair-during-a-collection.md).
- An entry that a start finds committed in its own log gets no job. A node without peers would otherwise show the list from before a
  checkout that it had acknowledged: `a_node_that_starts_again_does_not_show_a_list_from_before_its_collection`.
- A claim whose entry would collect such an object goes by the leader, since a confirmed offer cannot wait for a job.

The list's own claims wait for each collection, so a large list gets few. The leader puts no cut in an entry while another with one
is on its way, and a fold waits for the pass that the next edits will need anyway. For a list that is being claimed, the job
also counts the agreed edits, which the next claim would do on the thread.

| Set aside | Because |
|---|---|
| Moving the cut a little in each entry | Every pass still reads the young rows, and a fold must know all that is concurrent with it. |
| Making the pass faster | It would still grow with the length of an absence. |
| Parking the whole object during the job | Its edits must succeed at once. |

## Test

The tests of `order/collecting.rs`, the two of a large list in `order/tidy.rs`, and the stories `a_long_collection_holds_up_no_other_list_and_no_edit` and
`a_new_leader_that_is_still_collecting_recovers_the_claim_that_followed`. Seeds with a small cache collect small lists by jobs too.
On real processes: `tests/cases/run security-04`. The longest turn of a worker in its three variants is now a checkpoint, at under 80 ms
of processor time.

The case can still fail where its processes are starved. Confined to two cores that it shared with other work, it passed nine times in
ten with four to six runnable threads for each core, and twelve times in sixteen with up to nine. Of the two failures that were timed,
one came 12 s in, long before any collection, and one while the five nodes collected. Claims were slow then, while few adds were.
That points to the traffic between the nodes, which all passes through the case's one proxy, but it is not proven.

## Cost

- No format or protocol changed. A node has one more thread for each worker.
- A list is in memory twice while it is collected. A worker makes no further copy while its jobs have 8 MiB.
- The copy is made on the worker's thread. That is a copy of bytes, except for the rows of an item with standing decreases.
- The list's own claims still wait for its collection, and those that carry one take a second round trip.
- While a large list is being edited, its older edits are summed one collection later, which is mostly 8 s.
- A peer that finishes first makes edits which this replica shows only once it has finished too.
- The thread still collects by itself while a start replays the log, while the object is being repaired, and at a new leader that
  has offers of that very object to recover.
