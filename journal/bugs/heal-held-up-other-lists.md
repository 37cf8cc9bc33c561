# Merging a backlog held up other lists, and got the busy lists' own edits refused

Status: fixed.

## How it showed

Four lists had taken 300,000 edits each during a cut. At the heal, other lists' requests timed out, and thousands of the four lists' usual
edits got `overloaded` (`list_time`). `FULL=1 WIPE=1 BACKLOG=1100000 CUT_SECONDS=20 tests/cases/memory-02-busy-lists-through-a-cut` shows both.

## Cause

1. Five steps took time in proportion to the backlog, each a second or more of the worker's thread: writing it for a peer, merging it,
   reading the whole list at an empty disk, taking the entry that agrees on it, and the first checkpoint afterwards.
2. Ordinary edits were dear after the merge. A backlog was archived as one segment, which was unpacked whole to find a few recent rows.
   It was also unpacked for every blind decrease that had seen only one side of the cut, and then stayed so.
3. Clients were refused for the time that merging their peers' edits took, and for a single slow edit.
4. A window of pages for a peer can be 4 MiB, and waits for the log like any frame. With twenty workers, writes get `log_behind` at 2.8 MiB.
   That would explain the four such refusals in a ten-minute run, though they were not traced.

## Fix

1. A job does each of those steps on a copy of the list (`replica/src/spread/backlog.rs`, `order/collecting.rs`, `disk/checkpoint.rs`).
   The list goes on taking edits and entries. A merged copy then catches up with it as a replica would, and takes its place.
2. An archive unpacks only the runs that hold the wanted rows. The newest rows of each side of a cut stay out of it. A blind decrease
   unpacks nothing if a removal before it took all the archived rows that it knows (`lattice/src/bag/archive.rs`).
3. A client is refused only for the time that its node's own clients took, less one slow edit in 30 s (`host/time_share.rs`).
   So that a dear list cannot take the thread through its peers instead, its fetches are merged by a job while it is out of time.
4. Pages have a limit of their own (`host/outbox.rs`).

## Test

The tests in `spread/backlog.rs`; the simulator's seeds with tiny limits take those paths for every eight edits.
`a_blind_decrease_from_one_side_of_a_cut_unpacks_neither_backlog`, `the_time_that_a_peers_edits_take_gets_no_clients_edit_refused` and
`one_slow_edit_gets_none_refused_but_a_second_does`. `a_window_of_pages_that_waits_for_a_sync_is_no_backlog`.

## Cost

- A list is in memory twice while its job runs. A worker has one such copy out at a time, or several up to 8 MiB, beside those of its checkpoints.
- Ordered operations on the list wait while a job takes an entry with over 64 KiB of edits.
- Dear edits can take up to two seconds more of a worker in every 30.
- No format or protocol changed.

Three steps still run on the worker, and grow with the backlog: a leader writes the unagreed edits into its entry (about 60,000 here),
a list is read back from the store, and a merge is done in place if the list was collected while its job ran.
