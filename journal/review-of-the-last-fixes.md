# A second reader of the last fixes

A model that had written none of them read five fixes and five changed checks, and wrote a test for each suspicion that it had time for.

## The checks

| Check | Verdict |
|---|---|
| `expect_unheard` in two more tests | As strict as the promise. Every answer must name the regions that are cut off. A share of exact answers is promised only without faults |
| `operators-18`, `new_machines` | Stricter than before: both demand `session_lost`, and then that the session can go on without its token |
| `a_leader_whose_lanes_crawl` with `brief` | It still demands a verdict from a new leader. To refuse a list that is in doubt is allowed |
| The simulator's excuse for `session_lost` | **Too wide, and mended.** One replica that was down, or in an earlier epoch, excused the loss of a token of the latest. Now the token must differ from the latest epoch of the running replicas. 150 seeds with a total loss passed, with 26 such answers |

That excuse still covers a token that has seen only a collection's turn, as [the manual](../docs/recovery.md#clients-after-a-loss) does.

## A collected edit's resend

[The fix](review-of-the-flow.md) holds while the first copy waits, whichever token the resend has. Three ways were left in which an acknowledged `remove`, `set` or decrease missed an add that it had seen. [A longer wait](review-of-the-flow.md) has since ended all but the refusal after a sum.

| Way | The resend gets | Milk, where 2 is due |
|---|---|---|
| The edit has stopped waiting | `token_too_old` or `id_expired` | 5 |
| A collection that stops the wait crosses the resend of a decrease. It drops the first copy, and the new one is spent as late | **An acknowledgement** | 5 |
| The resent add is summed before the later edit is resent | `token_too_old`, or **an acknowledgement** if the edit has stopped waiting | 5 |

A refusal tells only the session that resends. Everybody else reads the add in full, and the fault model does not state that. Nor does it have `token_too_old` for an item with few edits.
No small fix was found. A collection cannot go by a copy that is not agreed, and a late copy of a decrease cannot tell whether its first was summed. These tests use no real node.

`has_missed_for_good` refused nothing needlessly in 36 histories where the first copy of the add turned up.

## Skipped shadows, and a removed item on an old disk

No wrong answer was found. The new stories have a skipped `remove` or decrease beside a later add, a decrease that a checkout has passed, and the emptied disk of the shadows' maker.
For the old disk they have a checkout, a full disk, a restart behind a cut, a refill, and reads before `accept-loss`.

One guess was wrong: before the acceptance, the old disk does show the removed item to a read without a token, and not always as `unverified`. That read is only stale. The session that removed the item is not shown it.
The story of the full disk must also wait 5 s after the heal, or its claim names that region as unheard.

Read but not tested: an import names only the first run of shadows by its original (`import/side.rs`). A folder's shadow of a later run may thus pass for new in a cluster that had the original, and has collected it.

## Awaited sets

**[The fix](await-after.md#steps-that-lack-the-later-edit) lets erased text stay.** A late copy of an erased `put` is not masked while it is open, and it is open while an edit that its token saw is out of reach.
Its item, field and text then outlast every collection. Format 5 masks it.
To mask it brings back the vanishing item, and to blank its text leaves the names. It needs a mask that can still be voided, which was not built.

A copy is now masked if some mask has seen all that it has, as its first copy's has under the same token. Nothing voids that mask, so it makes no difference if the copy is void.
The text still stays, until the awaited edit comes, if the copy has seen more than every mask. That is a repeat under a newer token, or an edit that an erased removal had seen without all that it saw.
[Blanked rows](blanked-rows.md) have since ended that, and replaced this rule.

## Times that the clocks have shown

A loss can now bar new ids for much longer than a minute. A last disk that was cut off before most clocks leapt knows as little as one that was down.

Four seeds with a total loss, leaping clocks and wrong devices demanded a claim at a barred time. Seed 1099 no longer did once other fixes had landed.
In 1057 and 1156 most clocks had shown a time within a minute of it. A lost id may be from there, so that bar is needed unless a replica has witnessed what ran.
In 1102 no wall clock had, but every monotonic clock had leapt 31 s. A node carries the regions' clocks forward by that one. Whether it would really run an id from that time was not tried, so this bar may be wider than it must be.

The examiner now waits out just those times, and a minute on each side. It takes them from the world's own clocks and asks no replica, so a bar on any other time still fails. No answer has a new excuse.
It does not notice a bar that a witness should have lifted. One story covers that.
