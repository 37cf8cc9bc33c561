# An online outbox's removal was answered and did nothing

Status: fixed. It was found by a model using the libraries as an application would.

## How it showed

After somebody had saved an item unchanged, a queued `remove` left it.

## Cause

A watch sent no event when only the token had changed, and the libraries dropped such events too.

## Fix

The node sends them, and an outbox stores them. Callers of a library's watch still get only lists that look different.

## Test

`reports-05`.

## Cost

A raw watch may get the same list twice, with a new token.
