# An answered `remove`, made again under its id, took a later add

Status: fixed.

## How it showed

Found in a test of the client libraries, in all three. A `remove` was answered by a region that was cut off. The same session added milk elsewhere,
and then made the `remove` again under the answer's id, as a queue does that delivers twice. After the heal there was no milk.

## Cause

A client remembered the terms of an edit only if it had ended in doubt, or the caller had given its id. So the repeat got a new number, above the add's.

## Fix

A client also remembers every answered `remove`, `set` and decrease, for the 50 s in which it may be repeated.

## Test

`tests/cases/libraries-18-answered-remove-made-again`.

## Cost

A client keeps an id and a token for each such edit of its last 50 s. Rust's `Pipeline` does not. The memory was not measured.
