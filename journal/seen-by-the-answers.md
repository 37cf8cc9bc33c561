# Judging "seen" by the answers

## The problem

No test saw that [a token covered too much](bugs/ninth-edit-widened-a-remove.md). The lattice's oracle read the token itself, and its one bound had an allowance for the bug.
`trellis check` let an edit see whatever was sent before its token was given, whichever answer gave it.

## What was done

| Where | What it demands now |
|---|---|
| `tests/lattice/world.rs` | A token covers all that its session made or was shown, and nothing else |
| `tests/lattice/seen.rs` | It never looks into a token. A removal under one must take just what a removal takes that names, in `after`, the requests which the answers behind the token made or showed |
| `trellis check`, and so the simulator | An edit may have seen its session's own edits, and what was sent before an answer last told that session of others' |

The second has a test that runs it on format 4's tokens, and demands that it finds the bug.

## What is left

The checker takes `stale_token` and a brief outcome to tell of the whole list, which is more than they do.
