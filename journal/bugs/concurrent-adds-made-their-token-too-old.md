# A session's concurrent adds made its own token too old

Status: fixed for one run of adds at each node. Found by a model testing the bounds of edits and tokens.

## How it showed

Someone added tea. A session sent 600 adds of milk at once, and joined the answers. Once those were summed, its `change -1` got `token_too_old`.

## Cause

The tea held the token's vector back, so the adds were a span. A seal is held against vectors alone, since a sum no longer says whether the dots before the span had any milk.
An edit's answer moves an item's own vector over the session's rows, but no concurrent answer has seen the other adds, and a join did not move it.

## Fix

If a token lacks over 256 edits of an item, one answer in eight now says how far that item has none which the session lacks. A join carries that vector on through the spans that touch it (`lengthen_whole`).

Letting spans count against a seal was set aside on paper. The seal would have to keep where each origin's edits of the item begin, which changes stored bytes, and it would mend no more histories.

## What stays

If others' edits of the list fall between the concurrent adds, the vector stops at the first gap. The session's next edits of the item move it on by 256 rows each, unless the item is sealed first.

## Test

`a_join_of_concurrent_adds_is_not_too_old_for_their_sum` in the lattice's tests, and `tests/cases/tokens-03`.

## Cost

Such an answer has one more vector: about 14 bytes. A first version gave it with every answer about an item of over 32 edits, which `a_token_stays_short_after_any_run_of_calls` refused.
