# One id that was no UUID broke a Python client for good

Status: fixed.

## How it showed

Found in a test of the client libraries. `add("tea", id="order-17")` met a paused node. From then on every `remove`, `set` and decrease of that client took effect and raised `ValueError`.

## Cause

The edit was in doubt, so its terms were remembered under that id. Before it remembers another, the client reads the time in the oldest id, and that failed each time.

## Fix

Nothing is remembered under an id that no node would take. Rust did so already, and TypeScript does not fail on such an id.

## Test

`test_an_id_that_is_no_uuid_does_not_break_later_edits` in `clients/python/tests/test_repeats.py`.

## Cost

None.
