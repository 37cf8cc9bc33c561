# Rust's bare calls counted a numbered edit once for each resend

## How it showed

An add with a `writer` and `number` and no `id` was given to `Client::call` twice, and counted twice.

## Cause

The client filled in every empty id. Beside an id, a number only orders edits and does not name them.

## Fix

Such an edit gets no id. Like a call under the caller's id it may have been sent before, so it is never called refused.
The limit of 50 s on repeats does not apply to it.

## Test

`a_bare_edit_that_its_writer_and_number_name_counts_once` in the end-to-end tests.

## Cost

None.
