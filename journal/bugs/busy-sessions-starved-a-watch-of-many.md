# Busy sessions starved a watch of many lists

Status: fixed. It was found by a model using the libraries as an application would.

## How it showed

With 300 ms to open a request, a quiet list's change was not shown while others were being edited.

## Cause

Each overtaken list had the request made anew, so none lived to its first event.

## Fix

A request lives until its first event, and then a millisecond for each list.

## Test

`callers-17`.

## Cost

A list that joins may wait one round trip longer.
