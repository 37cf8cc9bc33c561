# A session's own edits, as spans of dots

## The problem

A token must cover every edit that its session made, and no edit of another that it was not shown. A version vector cannot: the two lie between each other in an origin's numbers.
Names can, but a session may make any number of edits without a read. [The ninth](bugs/ninth-edit-widened-a-remove.md) made the token give up.

## The options

All were settled by the histories that they get wrong. Only the last was built.

| Option | What goes wrong |
|---|---|
| Name every unread edit | 16 characters an edit, without end. A feed that only adds would outgrow a URL in 500 edits |
| Rows name their session, and a token says "all of mine up to here" | Constant room, but a token can be copied. Two holders share the tag, and each takes the other's unseen adds. A replica could detect the fork, but concurrent requests look the same, so each would need a tag of its own |
| Spill old names into the list | Exact. But any token may name any spilled set, so the list can never forget one while an edit in it stands |
| Cover the frontier but for the items that others have edited | Every answer must search the others' edits. An item that both edit still needs names |
| Spans, turned into names by the replica that takes the removal | A replica behind a cut lacks the rows, and would have to refuse a plain removal after the ninth edit |
| **Spans, also in the binding** | See the limit |

An answer adds the span from its origin's last dot in that object to the new one. Spans that touch are one, and one that touches `saw` becomes part of it.
So a session that has a list to itself has none, and concurrent answers melt into one in a join, with no replica's help.

A binding keeps only the spans that have an unnamed row of its item, or that its replica lacks. Most have none.
A long item's tally files each span as aligned blocks, so that a late row finds its removals in a few lookups.

## A vector that is stuck

One unseen edit of the eggs holds `saw` back for good. A session that went on changing the milk would then get `token_too_old` once its own edits were summed.
So each further edit of an item moves a vector for that item alone over the session's rows. A token keeps 32 of those.

## The limit

Two sessions that edit in turn without reading make 2^*n* histories, so no bounded token is exact. A token keeps 256 spans, and remembers how far the dropped ones went.
An edit that takes is refused only if its item may be among the session's own, by a filter of 64 bits, and the item has a standing edit there that is not covered otherwise, or the replica lacks that stretch.
Without `only_seen` the refusal is `stale_token`, whose token covers the whole stretch, so the libraries go on at the same node. With it, it is `token_too_old`.

## Formats

A node of format 4 reads neither spans nor such a binding. A token is *extended* by the first node that knows of format 5, and stays so. Until then it follows the old rule.
