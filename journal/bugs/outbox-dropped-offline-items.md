# An outbox dropped items that were added offline

Status: fixed. It was found by a model that used the product as its manual says.

## How it showed

A phone queued the batch that [the page on modelling](../../docs/modelling.md) recommends: `add` a new key, and `put` its name.
The secret was changed, or the cluster restored, before the phone was back. The batch failed with `session_lost`, and the item never appeared. A plain `add` survived.

## Cause

An outbox sent an edit again without its lost token only if the edit was an increase. Every `put` counted as taking something, though this one replaced nothing.

## Fix

When an edit is queued, the outbox notes whether it takes anything from its view's list or from its session's own calls. If not, its tokens say nothing about it, and it goes on without them.
It still names the queued edits before it, so a later `put`, decrease or `remove` of a new item counts too.

| Weighed | Set aside because |
|---|---|
| Let the node decide | A lost token cannot be opened, so no node can tell what it had seen |
| Send every edit again without its token | A `remove` would be answered and take nothing, and a `set` would count beside what it should replace |
| Never give such an edit a token | Under the old rule for decreases, the token also keeps earlier decreases from taking it |
| Decide only when the edit fails | The store may by then hold a newer list than the edit's view. This is still how an edit is judged that an earlier release has stored |

An edit that moves to another cluster fails all the same if it takes from an edit that only the old one has answered.

## Test

`libraries-42`, with a new secret, a restore and an accepted loss. The conformance suite has the return from a rehearsal.
