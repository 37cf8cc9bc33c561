# The resend of a retried edit got `unknown` until the heal

Status: fixed. No release had it.

## Who found it

A model that tested the core through HTTP.

## How it showed

The first answer to a remove was lost. The session gave the retry's answer as `answered`, and stayed stranded.

## Cause

A retry adds an empty change. The edit's dot was taken out of the answer only if it was the last, so the token still looked like a later one.

## Fix

All of that origin's dots from the copy on are taken out. The copy can have seen none of them.

## Test

`tests/cases/ledger-03`.

## Cost

None known.
