# After a browser's storage was cleared, a queued edit vanished

Status: fixed. It was found by a model using the libraries as an application would.

## How it showed

The edit was never sent, and left the view with nothing in `failed`.

## Cause

An equal count of queued edits stood for "nothing new", but a fresh store counts from 0.

## Fix

No list replaces a pending entry. An outbox notices the store's new writer, counts on, and reports what was pending as failed. It does not send those again: another tab may have, under an id that is gone.

## Test

`reports-02`, and `test_an_edit_that_was_pending_when_its_store_was_emptied_is_reported` in the conformance suite.

## Cost

None.
