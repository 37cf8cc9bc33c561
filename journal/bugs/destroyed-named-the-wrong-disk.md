# `node remove --destroyed` gave up another machine's disk

Status: fixed

## How it showed

A test of the operator's tools found it. west-2 died with an edit that only it had, and was removed plainly, since its disk might return.
A new machine was added as west-2, and later lost its disk. `node remove west-2 --destroyed` gave up the first disk, and left the dead member in.
Once that was removed too, the first disk's session got `session_lost`, and `sync: all` and backups no longer waited for its edit.

## Cause

Both machines had the one name, and the command preferred the awaited one. The other could not be named at all.

## Fix

`--destroyed` refuses a name that the last machine to have it shares with an awaited one. The refusal lists each as `NAME@NUMBER`, with its address,
and the command takes that form. `status` shows it too, where it is needed (`crates/node/src/membership/namesakes.rs`).

A second test found that it still guessed if the first machine had been replaced, and so renamed. That one now counts as a bearer of its old name too.

To prefer the present member would be a guess as well: the operator may be following advice from before it joined, while it is only restarting.
And to prefer the awaited one while the present one answers would give up the first disk when the second has just been started empty.

## Test

`tests/cases/operators-16-destroyed-names-the-wrong-disk`, also with `FIRST=1`, and `operators-20-destroyed-after-a-replacement`.

## Cost

With a shared name the operator gives one more command. In `GET /v1/cluster` each member has a `number`, and `awaited` may have `NAME@NUMBER`.
