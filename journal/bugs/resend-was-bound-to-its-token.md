# A resend meant whatever its token had seen

Status: fixed if `answered` is one answer of format 5.

## Who found it

A model that tested the core through HTTP.

## How it showed

A stranded session resent a remove under an older token, and its own checkout bought the item. Under the token of a new read, the resend took another shopper's add.

## Cause

[The first fix](resent-remove-took-a-later-add.md) used `answered` only for a token from after that answer.

## Fix

A resend is always bound to its first answer, less the edit itself (`EditRequest::sight`). A join cannot stand in for that answer, and the libraries send the first token with one.

## Test

`tests/cases/ledger-02`.

## Cost

None known.
