# Rust took a counter's edit for a list's

Status: fixed.

## How it showed

Found in a test of the client libraries, with no fault. A list and a counter had the same name, and one id was used for both. The `remove` took an add that its session had not been shown, or nothing at all.

## Cause

The Rust client remembered an edit's terms by its name and id alone.

## Fix

It remembers the kind too, as the other clients do.

## Test

`tests/cases/libraries-20-rust-mixes-up-a-list-and-a-counter`.

## Cost

None.
