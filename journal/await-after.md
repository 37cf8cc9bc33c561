# Awaiting an earlier edit at the node

## The problem

`after` meant both "I have seen this" and "wait for this". A session's `set` may end in doubt, and then get `stale_token` wherever it is sent again.
A library cannot tell a lost copy of it from a late one. To get the next edit of that item through, it had to strike the id or force the `set` in,
and [each choice gets one history wrong](bugs/remove-skipped-a-set-in-doubt.md#why-no-library-can-end-them): `replays-07` and `replays-08`.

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

- **The count** makes such a removal *void*: it takes nothing, if it has seen an edit that has it in its `after`, and both reach what it leaves. A `remove` is [judged field by field](bugs/void-remove-leaves-fields.md). A copy under its first token keeps its sight, since the later edit may have seen less.
  A long item is counted anew when the later edit comes second. A collection or an erase marks a void removal as such, since the later edit may be dropped first.
- **The library** keeps the first copy for good, and reports `token_too_old` where that stays stale. `replays-10` has this history.

| Weighed | Set aside because |
|---|---|
| The node that takes the repeat binds it to nothing | It was the first guard. A node that lacks the later edit cannot know, so a repeat from another process made the item vanish |
| A removal only spares the edit that awaits it | It would still take what followed that edit. With a third `set` that names neither, the item vanishes again |
| The library gives the new decision a new id by itself | A late copy of a batch would count its adds a second time, under what the caller takes for one id |
| Guard every named id | In `callers-03` an add names the `set`. With an empty sight that `set` would count beside the milk that it should replace. Without a new token it could never be settled |
| Leave the code at `stale_token` | A caller who reads and repeats, as it is told to, would do so for ever |

The rule first held only for awaited edits, on the guess that with plain `after` every token names the earlier edit, so that its repeat is refused. A read's token does. The token in the answer to the later edit does not.
A search of just such repeats made the item vanish within seconds. So in format 6 a removal names every edit of its item that it follows, erased ones too. Format 5 is frozen, and there the item can still vanish.

### Steps that lack the later edit

No other rule gives back what a removal has taken, and every step that drops rows relied on that. An agreed removal is *open* while it leaves something and may cover a removal that is not agreed.

| Step | Went wrong | Now |
|---|---|---|
| A collection has the repeat only | What the repeat had taken was dropped. With a third `set` among that, the item vanished | It counts as if each open removal were void, and drops only what is spent even so. |
| An erase has the later edit only | Its mask spent the repeat, which still took a `set` from after the erase | A mask voids too. Like `is_spent`, the mark on a row that is not agreed is made anew by each replica |
| An erase has the first copy only | The repeat was masked as a late copy, and its mask spent the later edit | An open removal is not masked as dead |
| An erase has the repeat only | The later edit voided the mask once it was masked itself. An add that the repeat had seen then counted at some replicas only | Nothing voids a mask. All that the repeat saw came before it, and so before the erase. To spare those edits, the erase would have had to keep their text |

The price: if an open `set` waits for an edit that is lost for good, what it took stays until the next checkout or removal. If that includes a sum, the item gets no new sum until then.

| Weighed | Set aside because |
|---|---|
| Sum nothing of an item with an open `set` | One lost edit let the item grow without bound, which a test of `limits` forbids |
| A collection makes the repeat final, as an erase does | What a list shows would depend on when it was collected |
| Take the sight of a void removal away, as the first version did | It then no longer voided a still earlier repeat, and lost its notes. A kept row among the masks is `Malformed` without its note. That may be the failed reload that was seen once. No search has shown it again |
| Hold an open removal back from the masks as it is | The `remove` that had spent it was masked, and it stood again. Nine seeds showed that |

### What the searches found

They say `await_after` in a third of their edits of format 6, and the oracle knows void removals.

- Seed 2501 left garbage. A checkout had kept an add with the decrease that awaited it. The next checkout spent both, but no edit had come in between, so nothing asked for a collection.
- An idle list kept an awaiting row for good, since the end of its wait asked for no collection either. A list now notes the first such day.
- A decrease that rests among the masks was named in tokens by its mask's name, so its repeat got `id_reused`. Its name now fits any request with its id.

## The bound

No copy may ever come. So a row says until which day it waits: 31 days after the latest of its node's clock and the named ids, since no node takes a writer's edit after 30.
That number and the mark of a void removal are the reason for format 6, beside the flag in calls that are passed on.

Counting such rows towards the list's size was the first plan. But no `remove` is refused for size, and a `remove` is what keeps names. So they have a bound of their own, 4,096 a list, beyond which the node answers `behind` as it did before.
Only a request that lacks an edit pays for the count, which reads the whole list.
