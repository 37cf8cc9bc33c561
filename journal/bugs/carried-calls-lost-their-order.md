# The calls that a prepared text carried lost their order

Status: fixed before any release. It was found by models testing the libraries.

## How it showed

A carried `remove` missed the add before it, or took the add that was prepared after it. After a crash, some texts got `behind` for good.

## Cause

A text carried only the last 64 calls that it named itself, and none that those follow. A sender went on without a carried call that got `stale_token`, while the real call took a fresh token.

## Fix

A text carries every plain call that it waits for. If the session has seen no list, a named call does not refresh its token.

## Test

`devices-01`, `devices-02`, `devices-11` and `users-06:CALLS=70`.

## Cost

A text grows with the calls that it carries. The call that keeps its token can end in Unknown with `stale_token`.
