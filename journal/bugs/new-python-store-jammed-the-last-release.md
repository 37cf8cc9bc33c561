# A store that the new Python library had opened jammed the last release's

Status: fixed before any release. It was found by a model testing [the new outboxes](../outbox-has-one-truth.md).

## How it showed

`queue` raised `TypeError` in every older process.

## Cause

That release refuses unknown fields.

## Fix

The new fields go inside the stored list, which it passes on unread.

## Test

`afterfix-34`.

## Cost

An older process ignores those fields, and drops them with the next list.
