# A remove skipped its session's set that was in doubt

Status: fixed. It was found by a model testing the libraries.

## How it showed

West took a `set` behind a cut, and its answer was lost. The session's `remove` at east was acknowledged, and after the heal the set stood.

## Cause

East refused the set with `stale_token`, and the library struck it from `after` as if no copy could count.

## Fix

It is struck at once only if no later edit takes from it. If a later one replaces it, it is sent with `only_seen`, which binds it as any copy elsewhere is bound.
Otherwise the library makes an ordered read, and strikes it only if all regions were heard and the node still refuses it.

| Weighed | Set aside because |
|---|---|
| Always wait | If the set was lost and its caller gives it up, the item's later edits fail for good |
| Always send it with `only_seen` | It is acknowledged and takes nothing, as in `callers-03` |
| Let the node name it without waiting | A repeat with a fresh token and a later `set` would take each other |

## Test

`devices-03` and `replays-03`.

## Cost

An edit that takes only a part of such a one gets `behind` while a region is unheard, until its caller settles the earlier call.
The ordered read cannot know of a copy that is still on its way. If the later edit fails after the set was sent with `only_seen`, the set counts beside what it had not seen.
`replays-07` and `replays-08` show those two. [`await_after`](../await-after.md) has since replaced this fix, and ended both.

## Why no library can end them

A library cannot tell a lost copy from a late one. Before it sends the later edit, it has four choices, and each gets one history wrong.

| It could | Which is wrong if |
|---|---|
| Strike the set | The copy is late, and arrives once a replica would take it (`replays-07`) |
| Send it with `only_seen` | The copy is lost, and nothing replaces the set (`replays-08`, `replays-03:LOST=1`) |
| Send it with the node's token | Others have added since the call, and lose their adds |
| Wait until its id has expired | The copy is lost: the item takes no edit for a minute (`replays-03:LOST=1`) |

A fix needs a new record at the nodes, by which an edit takes its part of a named one that arrives later.
