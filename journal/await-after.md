# Awaiting an earlier edit at the node

## The problem

`after` meant both "I have seen this" and "wait for this". A session's `set` may end in doubt, and then get `stale_token` wherever it is sent again.
A library cannot tell a lost copy of it from a late one. To get the next edit of that item through, it had to strike the id or force the `set` in,
and [each choice gets one history wrong](bug-remove-skipped-a-set-in-doubt.md#why-no-library-can-end-them): `replays-07` and `replays-08`.

## The choice

An edit may say `await_after`. A node that lacks a named edit then takes this one all the same, and keeps its rows until that edit has come.
Rows could already do so, for restarted disks that cannot judge an old id. So no rule of merging changed.
The libraries lost their forced copy and their ordered read.

None of the options was timed. They were settled by the histories that they get wrong.

| Tried or weighed | Result |
|---|---|
| Always await, with no field | `replays-06` and `devices-01` failed with unchanged libraries: `behind` is what makes them send the earlier edit |
| Libraries send every earlier edit first, and always say the field | A prototype in Python passed both cases and 40 others. But it costs a round trip for edits that the node has, needs format 6 for every edit with an `after`, and lets an edit past another session's that is merely late, so `retest-02` failed in its setup |
| Say it only after `stale_token` or `token_too_old`, and only if a later edit takes from the refused one | Chosen. Every other path is as it was, also on a cluster that is not finalised. An add leaves no awaited name behind |

On a cluster without format 6 the field gets `invalid`, or over gRPC is ignored by an older node. A library then goes on without it, and the call ends in `behind`.
Keeping the old way for that time would have kept both wrong answers and all their code.

## An awaited id is never bound anew

After `stale_token` a caller reads and repeats its call, and a library gave that the newer token. If `set 9` has named `set 2` meanwhile, each has then seen the other, and the item vanishes.

- **The count** makes such a removal *void*: it takes nothing, if it has seen an edit that awaits it and both reach what it leaves. A copy under its first token keeps its sight, since the later edit may have seen less.
  A long item is counted anew when the later edit comes second. A collection takes a void removal's sight away, since the later edit may be dropped first.
- **The library** keeps the first copy for good, and reports `token_too_old` where that stays stale. `replays-10` has this history.

| Weighed | Set aside because |
|---|---|
| The node that takes the repeat binds it to nothing | It was the first guard. A node that lacks the later edit cannot know, so a repeat from another process made the item vanish |
| A removal only spares the edit that awaits it | It would still take what followed that edit. With a third `set` that names neither, the item vanishes again |
| The library gives the new decision a new id by itself | A late copy of a batch would count its adds a second time, under what the caller takes for one id |
| Guard every named id | In `callers-03` an add names the `set`. With an empty sight that `set` would count beside the milk that it should replace. Without a new token it could never be settled |
| Leave the code at `stale_token` | A caller who reads and repeats, as it is told to, would do so for ever |

With plain `after` a sound node has the earlier edit, so its tokens name it, and a node that lacks it refuses the repeat.
But an unverified disk awaits an old id unasked. There the item vanishes in format 5 too, which is frozen. In format 6 such rows void a repeat like the others.

Left: what a void removal has taken stays gone if a collection or an erase passes it before the later edit is agreed. The rule does not look across an erase.

## The bound

No copy may ever come. So a row says until which day it waits: 31 days after the latest of its node's clock and the named ids, since no node takes a writer's edit after 30.
That number is the only new stored byte, and the reason for format 6 beside the flag in calls that are passed on.

Counting such rows towards the list's size was the first plan. But no `remove` is refused for size, and a `remove` is what keeps names. So they have a bound of their own, 4,096 a list, beyond which the node answers `behind` as it did before.
Only a request that lacks an edit pays for the count, which reads the whole list.
