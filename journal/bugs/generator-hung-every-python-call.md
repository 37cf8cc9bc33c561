# A generator of edits could hang every Python client of a process

Status: fixed. It was found by a model using the libraries as an application would.

## How it showed

It looked something up with the client.

## Cause

It ran on the library's loop thread, which then waited for itself.

## Fix

A blocking call consumes its iterables on the caller's thread.

## Test

`callers-16`.

## Cost

None.
