# A worker that was forked during a lookup never connected

Status: fixed. It was found by a model using the libraries as an application would.

## How it showed

It hung in an import, within three starts.

## Cause

The child inherited a lock without the thread that held it.

## Fix

The codec is imported with the package. That was not enough: at the 18th start a child hung in the C library's lookup. So a fork now waits for lookups under way.

## Test

`callers-19`.

## Cost

A fork may wait up to two seconds.
