# No claim worked after wrong clocks were put right

Status: fixed, but for the times in which a list was busy under the wrong clocks. That is open, and no bounded record can fix it.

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
- Each list keeps four intervals that cover every id that has run on it (`object/used_ids.rs`). An id outside them is new, whatever has been forgotten.
- The believed time follows the clocks by at most a thousandth of the time that passes.
- A node that copies outcomes takes over the intervals of their source, as far as its clocks call them old. It would otherwise keep them for ever.

## Test

`right_ids_run_after_outcomes_began_to_be_forgotten_by_clocks_that_were_all_ahead` and the stories after it in `crates/sim/tests/bugs/ids.rs`,
and the unit tests of `host/expiry.rs`. Those of `id_times.rs` and `used_ids.rs` try every small set and every order of a few ids. On real processes, `clocks-01`, `clocks-03` and `clocks-08`. The simulator's examiner
used to date its last claims after every id that wrong clocks had expired. It now does that only for ids from up to 30 s ahead.

## Cost

- Bases, heads, entries, fetches and backups have intervals where they had a number. A number is still read, as all times before it.
  Folders and backups are of format 3, so that an earlier build refuses them. A folder that an earlier build has already shut until some future time stays shut.
- A list's intervals of ids take up to about 45 bytes more on disk than its highest id did, and about 170 in memory. A list of an earlier build counts all ids up to its highest as used.
- A replica that serves a list from behind its stored outcomes now always reads them. It used to skip that if all had expired. Not measured.
- Outcomes whose ids fall in a gap are not dropped. They are few: those that ran under clocks which were never believed, or before a restart in a disk's first hour.

## What remains

When the time that the wrong clocks showed really comes, an id from it may be a repeat whose outcome was dropped. Take two histories
in which a list ran *n* ids under those clocks, and which differ in one id. That id must be refused in the one, and should run in the other.
So the list would have to keep all *n* for good, and so would every list under right clocks, which look just the same.
It keeps four intervals instead. A list that ran more ids refuses the new ones between them, typically for the minutes of one shopping trip.
Clocks that were ahead by less than they lasted lead into that time at once.
`limit_a_list_refuses_claims_for_the_time_in_which_it_was_busy_under_wrong_clocks` shows it.

The same argument holds for the ids that got `id_expired`, which must never run. A list remembers 64 intervals of those, and then fills the narrowest gap.
So more ids than that from fast devices, all expired under clocks that are ahead, can still hold their own list up for the time between two of them
(`limit_more_expired_ids_than_a_list_remembers_hold_it_up_between_the_closest_two`).

While that time passes, replicas cannot compare the outcomes of its ids, and `trellis status --verify` refuses. Before and after it they do
(`outcomes_are_compared_again_once_the_clocks_are_right`): a comparison covers the ids between two forgotten intervals. That changed a message, so the version between nodes is now 6.

If outcomes are lost on every replica, the gaps are closed, since the hole could not expire otherwise. Under clocks that are all ahead,
that refuses such ids on every list until their time comes.
