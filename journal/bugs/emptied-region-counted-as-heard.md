# A region with an empty or old disk counted as heard, though its edit was only at an unheard peer

Status: fixed for disks that are known to be empty, old or damaged. A snapshot that shows no sign was left as a limit, and has been [fixed since](old-disk-counted-as-heard.md).

## How it showed

Found in a test of ordered operations. West acknowledged an add while it reached only central, which copied it. West's disk was then emptied, or replaced by a snapshot,
and it rejoined through the other three while central stayed cut off. A claim got `absent` with `unheard: ["central"]`. The add was not lost: it showed everywhere after the heal.

## Cause

A witness was taken to speak for all that its region had ever acknowledged. After a start it speaks only for what its disk has.

## Fix

A first fix, `587f6b8`, had a claim also name each region that had not caught up, since its start, from a region that went unheard. It cured the case, and was undone.
A snapshot from just before the add looks exactly like a plain restart. So every region that restarted or moved while another was away was named until that one returned,
and after a rolling restart all five were. But `unheard` is promised to name the regions that did not answer, and eight stories demand that.
That is a wrong answer after an ordinary fault, where this bug takes a lost disk and two cuts, and leaves `unheard` short but never empty.

Now only a replica that rejoins on a disk which is known to be harmed is named (`life/earlier_edits.rs`). It stores that, and says so in its progress, until no seat has an earlier edit of its node that it lacks.
Naming it for all that time changed eleven stories, nine of them with every region connected. If all are heard, so is the edit's last copy. So it is named only beside another unheard region, which changes two stories, each with an empty disk and a dead region.

The coordinator at first went by the region's last progress. A story then showed an emptied region unnamed: it answered a poll that was meant for its earlier incarnation.
Now a seat counts as lacking until its present incarnation says otherwise, and one that cannot say so answers no poll from a peer that knows other incarnations.
A flag in each report would have done too, at a byte for every witness of every claim.

The mark at first stayed with its node, so a move of the seat dropped it, and so did `node remove --destroyed`. An heir now takes it unless each earlier tenant has said that it lacks nothing.

## Why a snapshot without a sign is a limit

West and central are cut off together. In one history west then dies. In the other it first takes an add, which central copies, and its disk is put back to that moment.
West returns without central. All four running nodes have the same disks and get the same messages, so they give the same answer.
Only naming west is safe in the second, and in the first that names a region which has answered with all that it ever had.

| A narrower rule | Why it is not right |
|---|---|
| Name no region that stopped cleanly | A snapshot of a stopped node shows a clean stop too, and a later run behind the cut leaves no trace at the others |
| Name it only if its disk shows that the absent region was in reach | The snapshot may be from before the two met |
| Name it only if the others lost it no later than the absent region | Links can change at once, so that west trades the three for central |

In a third history central never gets the add, which is then lost, and a claim misses it with every region heard. So no rule can make a region speak for what its disk has silently lost.

## Test

`tests/cases/order-11-emptied-region-counts-as-heard`, and the stories that use `west_returns_without_central` in `crates/sim/tests/bugs/disks.rs`. Two of them are the twins.
The audit's `last_copy` demands that west is named, with no allowance. It failed by this limit until that later fix.

## Cost

While one region is away, another that gets a new disk is named too, though it answers.
