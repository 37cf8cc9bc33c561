# The sender of another's text saw too much, or a decrease alone

Status: fixed from format 5 on. It was found by a model testing the libraries.

## How it showed

A session that was opened with the token of such a text's Unknown removed an add that only the preparer had seen. Another sent a stored decrease, and its `remove` took the milk from 0 to 5.

## Cause

A text counted as another's only if the log did not know it, and opening a token had put it there. The sender saw the decrease by `made.`, but not the add beneath it.

## Fix

A text is judged wherever it enters the log: by `send`, in a token, or carried in another.
The session's token does not see a foreign text that has a decrease. If the text also adds something, later edits name it until a list shows it.
One that would take both the addition and the decrease carries the preparer's sight as `maybe.`, so a node refuses it if the item would rise.

Seeing the item as the preparer did was weighed. It would take adds that the caller was never shown.

## Test

`afterfix-97`, `afterfix-95` and `replays-02`. At first Python could make no room among over 1,000 such texts, which `refix-63` shows.

## Cost

That one kind of edit gets `stale_token` until its session reads. A session keeps each text with both a decrease and an addition until then.
