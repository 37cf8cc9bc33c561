# A region with an empty or old disk counted as heard, though its edit was only at an unheard peer

Status: open. A fix was built, and undone.

## How it showed

Found by a tester of ordered operations. West acknowledged an add while it reached only central, which copied it. West's disk was then emptied, or replaced by a snapshot,
and it rejoined through the other three while central stayed cut off. A claim got `absent` with `unheard: ["central"]`. The add was not lost: it showed everywhere after the heal.

## Cause

A witness was taken to speak for all that its region had ever acknowledged. After a start it speaks only for what its disk has.

## Fix

None. `587f6b8` had a claim also name each region that had not caught up, since its start, from a region that went unheard. It cured the case, and was undone.
A snapshot from just before the add looks exactly like a plain restart. So every region that restarted or moved while another was away was named until that one returned,
and after a rolling restart all five were. But `unheard` is promised to name the regions that did not answer, and eight stories demand that.
That is a wrong answer after an ordinary fault, where this bug takes a lost disk and two cuts, and leaves `unheard` short but never empty.

To name only disks that are known to be empty would leave the bug for snapshots. It would also name a region that did answer, so it was not built.

## Test

`tests/cases/order-11-emptied-region-counts-as-heard`, also with `OLD=1`. Both are expected to fail.

## Cost

None.
