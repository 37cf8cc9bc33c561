# The console erased another list than the chosen one

## Who found it

A model testing the clients.

## How it showed

An operator found the stray list `smiths\n`, chose it and erased it. The real `smiths` was erased.

## Cause

The chosen name was read back from an `<input>`, which drops line breaks.

## Fix

The console keeps the chosen name. The field and the question before an erase show an odd name in quotes. The names `.` and `..`, which a browser takes for steps in a path, are refused. The last list no longer stays on the card while the next is asked for.

## Test

`tests/cases/callers-14-console-erases-a-namesake`.

## Cost

None.
