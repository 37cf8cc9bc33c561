# A stranded session of 150 edits was never rescued from afar

Status: fixed. It was found by a model testing the libraries.

## How it showed

At 120 ms, each claim ran out of time.

## Cause

The edits were sent one after another, and a try kept no progress.

## Fix

Edits of different items, and increases of one, go together. The next call goes on where the last ended.

## Test

`apps-10`, also with `ONE_ITEM=1`.

## Cost

None.
