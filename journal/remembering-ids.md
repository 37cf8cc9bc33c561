# Remembering ids

## The problem

A collection dropped an edit's rows, and raised a watermark over its id: one for each writer, and one for ids without. A watermark cannot say that an id was taken, or that it was not.
And an id had as many fates as there were watermarks, by the request that named it. [Six bugs](bugs/an-id-had-several-fates.md) came of that.

Two requests look alike: a writer's add that is ten minutes old and was never sent, and the repeat, with a writer, of an add that was first sent without one.
The first must be taken, and the second must not. So a list has to remember something of every id, and not only of writers' ids.

## The options

The sizes are those of `crates/lattice/tests/lattice/writers.rs`. Only the last option was built.

| Option | Bytes for a forgotten edit | What goes wrong |
|---|---|---|
| Watermarks | none | The bugs |
| Every writer's id raises the common watermark, and is judged by it | none | An offline device's edit is refused after a minute |
| Whole ids for writers, and a watermark for the rest | 11 or none | A repeat that gains a writer counts twice |
| The libraries mark a writer's ids in their random bits | 11 or none | Other callers' ids have no mark. It would spare the libraries the limit below |
| Every id whole | 11 | Three times the room, only to acknowledge what may be refused |
| **Whole ids for writers, and the time and 16 bits of the rest** | 11 or 4 | See the limit |

An id that a node made is [marked](bugs/repeat-moved-an-edit-that-had-no-id.md), and is never a late first copy. One watermark does for those, so an edit without an id costs nothing.
Any other id stays for 31 days. Beyond 262,144 whole ids, the oldest are cut down to 16 bits. After that time, or beyond 1,048,576 of those, only its millisecond stays, and those melt into 64 stretches. The narrowest gaps close first.
An id from a stretch is refused, so nothing counts twice whatever the clocks do.

Each row says whether it is of format 5, and a collection treats its id by that. So replicas agree without a flag in the entry, and format 4's watermarks stop rising by themselves.

## The limit

On a list that has had over a million edits with ids since, a writer's id that never counted gets `id_expired` if it was drawn while the list was busy. Under watermarks it was taken, at the price of the repeat that counts twice.
In one history the id was first sent without a writer, and counted. In the other it was never sent. Taking it is wrong in the first, and acknowledging it in the second, so only some bits for every id can tell.
A list at 100 edits a second would need a gigabyte for 30 days. That would have to lie in the store, beside the list, as outcomes do. It was not built.
Numbers do not depend on others' edits.

## Cost

A list stores about 4 bytes for each collected edit of its last 30 days whose caller gave an id, up to 4 MiB, and 11 for each with a writer and an id, up to about 3 MiB. In memory those are 8 and 24 bytes, and do not count towards the list's share.
At rest a list of 12 items had about 500 bytes, so 125 edits a month double it. Ids leave only at a collection, so an idle list keeps them. Speed was not measured.
