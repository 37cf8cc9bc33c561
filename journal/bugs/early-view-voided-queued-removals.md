# One early view made every later queued removal take nothing

Status: fixed before any release. It was found by a model testing [the new outboxes](../outbox-has-one-truth.md).

## How it showed

A program asked for a view once, and then went by `session.read`.

## Cause

An edit had come to be bound to the last view, however old.

## Fix

A list from the session ends that view's say.

## Test

`afterfix-35`.

## Cost

A program that learns of items only from another session must still ask for a view before it removes them.
