# A retried remove missed what a settled claim had shown

Status: fixed from format 5 on. It was found by a model testing the libraries.

## How it showed

A `remove` whose first attempt was lost was acknowledged, and took nothing. So was a prepared one after two settled claims.

## Cause

Only a call that began with `only_seen` got the sight of a repeat's answer, and only of the last. A plain call gains `only_seen` once it is in doubt.

## Fix

Giving every new edit that sight was tried first, and taken back. The session kept it, so after any plain edit a replayed remove took a later add (`afterfix-94`).

Now every new edit that takes something sees all such answers, and the session remembers what it had seen before them. An edit under an id from before them goes with that earlier sight.
A repeat's list no longer counts as seen until the token has it.
If the library itself had tried the call again, its caller may have made it only once. An edit under an older id then gets `stale_token` if that answer matters to it.

Lending the sight to one edit only was weighed. The session would then have seen its own decrease without the adds beneath it.

## Test

`devices-10`, `afterfix-94`, `replays-01` and `refix-65`.

## Cost

An edit whose id is from between two such answers gets `stale_token` if they matter to it.
