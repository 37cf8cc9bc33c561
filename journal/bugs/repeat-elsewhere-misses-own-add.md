# A `set` repeated in another process left its own session's add

## How it showed

A session added milk 5, and its `set` to 3 ended in Unknown. Another process repeated it with the error's id and token, as
`clients/README.md` says. The list then had milk 8, in all three libraries.

## Cause

A repeat goes with `only_seen`. It takes what the last list shown had, and its own writer's lower numbers. The error's token held
only that list's token, so the other process repeated the edit under a new writer, which had no lower numbers.

## Fix

The error's token is now the session's token and one more part, `edit.ID.WRITER.NUMBER.SEEN`. A session that is opened with it
repeats that id on the terms of the first copy. All three libraries write and read the same text.

A sibling: a session that had settled *another* session's add could miss that add in its own repeated `remove`, since neither its
last list nor its writer covered it. After such an edit, the lists shown earlier no longer count as the last.

Another: a repeat that failed before it left, as in a new process that reaches no node, dropped that part from its own error's token.
It now hands it on.

## Test

`tests/cases/libraries-01-repeat-elsewhere-misses-own-add`. In `clients/conformance/suite.py`:
`test_a_set_made_again_at_another_client_replaces_its_sessions_add` and `test_a_repeated_remove_takes_an_add_that_its_session_settled_for_another`,
and `test_a_repeat_that_reaches_no_node_hands_the_terms_of_the_first_copy_on`.

## Cost

The token of an Unknown is for a library or the command line only. A node answers `invalid` to it.
