# An old disk showed what a set had replaced

Status: the wrong list is fixed. The refusal that took its place is [a limit](../limits.md).

## How it showed

A session read milk 5, and sent an `only_seen` set to 3 to a node on a restored disk, behind a cut. That node then showed milk 8.

## Cause

The origin of the add had been retired, so the token named the retirement and not the add. The disk had the add, had never
agreed on it, and lacked the retirement. It has just the same if the add never reached the session and another origin was retired,
and then 8 is right. So it cannot know.

## Fix

It takes the edit, which means the right thing at every other replica. While it has verified nothing with a peer, it answers reads of that list with `behind`
(`may_show_what_was_taken` in `lattice/src/bag/retired.rs`). That takes an `only_seen` edit from after a retirement that it lacks,
beside an edit of the same item that is neither agreed, nor covered by the token, nor from the same incarnation.

## Test

`tests/cases/edits-06-old-disk-shows-what-a-set-replaced`, and two stories with `save` and `retire` in `crates/lattice/tests/lattice/histories.rs`.
They demand that the list is wrong and that the node would refuse it. Every other view of an old disk there is judged.

## Cost

Such a list cannot be read at that node until it reaches a peer, not even without a token, though a restarted replica is meant to answer from its disk.
The checker rightly objects, in about one seed in 15,000. Leaving the edit out of such a read would hide an acknowledged edit at the node that took it, and was not tried.
`known_issue_an_old_disk_behind_a_cut_shows_no_list_after_an_edit_that_it_cannot_place` shows it. No format changes.
