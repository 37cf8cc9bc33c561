# After nine edits without a read, a remove took adds that its session never saw

Status: fixed from format 5 on. A cluster that still writes format 4 has the bug until it is finalised.

## Who found it

Two models that tested the merges and the record of requests, each by reading `note_edit`, and then on real nodes.

## How it showed

Ann reads milk 1. Bob adds 5. Ann adds nine other items, each with an id, and removes the milk with `only_seen`. Bob's 5 were gone.
There was no fault. Without `only_seen` she got no `stale_token` either.

## Cause

A token covered its session's unread edits by name, and had room for eight. With the ninth it moved `saw` to its whole frontier. A join did the same.
The lattice's test world expected that, so its oracle agreed.

There was a second way. An edit without an id has seen what its replica has. It was also bound to the token's whole frontier, which may have others' edits at a replica behind a cut.

## Fix

A token keeps its session's unread edits as [spans of dots](../own-edits-as-spans.md), and a binding carries those that matter to its item.
An edit without an id adds only its own replica's edits.

## Test

- `tests/cases/merges-04-ninth-edit-widens-a-remove`.
- `crates/lattice/tests/lattice/tokens.rs`, and `a_removal_takes_all_its_sessions_unread_edits_and_none_of_those_between_them` in `stories.rs`.
- The test world has lost its allowance: a token must cover all that its session made or was shown, and nothing else. `a_session_that_does_not_read_takes_its_own_edits_and_no_others` draws sessions that seldom read.

## Cost

A token is 2 bytes longer, and 2 to 4 more for each name. A session that does not read pays 2 to 4 bytes each time that another's edit comes between its own, up to about 1 KiB.
Beyond 256 such gaps, an edit that takes may be refused. Speed was not measured.
