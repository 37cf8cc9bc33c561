# `trellis show` exited with 0 though it had written nothing

## Who found it

A model testing the clients.

## How it showed

`trellis show --json > saved.json && trellis erase` on a full disk saved nothing, and erased. So with `receipt`, `outcome`, `counter show` and `watch`.

## Cause

One line dropped the error of printing for all verbs, since a change has happened whether or not anyone reads about it.

## Fix

A read exits with 1. So does a watch, unless its reader has closed the pipe. A change keeps its exit code, or a script would make it twice, and names its id on standard error. `lists`, `receipts`, `status`, `check` and `credential` already passed the error on. `export` panicked if its remarks could not be written, and now goes on.

## Test

`tests/cases/callers-18-show-succeeds-though-nothing-was-written`.

## Cost

`trellis show | head` may exit with 1 on a long list.
