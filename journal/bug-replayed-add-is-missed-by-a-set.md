# A `set` under a stored id leaves an add that was replayed under one

Status: open.

## How it showed

A tester who attacked [a related fix](bug-set-missed-a-settled-add.md) found it in all three libraries. A process stored its token and two ids, added milk 5 under the first, and died.
Another opened the token, repeated the add, and set the milk to 3 under the second id. It then read 8. A `remove` left 5.

## Cause

The node knew the add, and kept it under the first process's writer. The `set` may be a repeat, so it takes only the stored token and its own writer's edits. Neither has the add.

## Fix

None. The `set` could go by the token of the add's answer. But that covers all that the replica has by then, so a `set` that really is a repeat would take
other people's later adds, [as another such fix did](bug-remove-after-a-brief-claim.md). That is the worse mistake.

## Test

`tests/cases/libraries-14-replayed-add-is-missed-by-a-set`, which is expected to fail.

## Cost

None yet.
