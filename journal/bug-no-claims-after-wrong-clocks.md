# No claim worked after wrong clocks were put right

## How it showed

- A cluster ran for over an hour with all clocks a month ahead. Once they were right, every claim got `id_expired`, also after restarts.
- Clocks that gained 40 s at a time did the same to a cluster that had run well.
- Under clocks that were all ahead, one lookup of an id from 29 days ahead stopped its list for 29 days.

## Cause

Two things that cannot be undone were each kept as "all ids before this time": which outcomes may have been dropped, and which
ids of a list have been called expired. And the believed time followed every reading that was within a minute of the last.

## Fix

Both are now a few intervals (`id_times.rs`).

- Where the horizon used to jump, a node begins a new interval at the time when it began to believe the clocks. It drops nothing from
  the time that they skipped, so right ids run there. The horizon itself only refuses, and so may fall back with the clocks.
- A barrier expires only its id's millisecond.
- An id that is higher than all that have run on its list is new, whatever has been forgotten.
- The believed time follows the clocks by at most a thousandth of the time that passes.
- A node that copies outcomes takes over the intervals of their source, as far as its clocks call them old. It would otherwise keep them for ever.

## Test

`right_ids_run_after_outcomes_began_to_be_forgotten_by_clocks_that_were_all_ahead` and the stories after it in `crates/sim/tests/bugs/ids.rs`,
and the unit tests of `host/expiry.rs` and `id_times.rs`. On real processes, `clocks-01`, `clocks-03` and `clocks-08`. The simulator's examiner
used to date its last claims after every id that wrong clocks had expired. It now does that only for ids from up to 30 s ahead.

## Cost

- Bases, heads, entries, fetches and backups have intervals where they had a number. A number is still read, as all times before it.
  Folders and backups are of format 3, so that an earlier build refuses them. A folder that an earlier build has already shut until some future time stays shut.
- A replica that serves a list from behind its stored outcomes now always reads them. It used to skip that if all had expired. Not measured.
- Outcomes whose ids fall in a gap are not dropped. They are few: those that ran under clocks which were never believed, or before a restart in a disk's first hour.

## What remains

When the time that the wrong clocks showed really comes, an id from it may be a repeat whose outcome was dropped. On a list where a
later id has run, nothing tells it from a new one, so it gets `id_expired`. For lists that were used under the wrong clocks that lasts up
to the last id that they ran. For others it hits only a claim that is overtaken by one with a later id. Clocks that were ahead by less
than they lasted lead into that time at once. Keeping every outcome would cure it, but a cluster under right clocks sees just the same, and must drop them.
`known_issue_a_list_that_was_used_under_wrong_clocks_takes_claims_when_their_time_comes` shows it.

A list remembers eight intervals of expired ids, and then fills the narrowest gap. So many ids from fast devices, all expired under clocks
that are ahead, can still hold their own list up for the time between them (`known_issue_many_ids_that_expired_ahead_of_their_time_hold_up_no_other`).

If outcomes are lost on every replica, the gaps are closed, since the hole could not expire otherwise. Under clocks that are all ahead,
that refuses such ids on every list until their time comes.
