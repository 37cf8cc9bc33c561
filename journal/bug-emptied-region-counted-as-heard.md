# A region with an empty or old disk counted as heard, though its edit was only at an unheard peer

Status: fixed for disks that are known to be empty, old or damaged. A snapshot that shows no sign remains.

## How it showed

Found by a tester of ordered operations. West acknowledged an add while it reached only central, which copied it. West's disk was then emptied, or replaced by a snapshot,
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

The asker goes by the region's last progress. If that is lost or late while the region's reports arrive, the region can still go unnamed. A flag in each report would close that.

## Test

`tests/cases/order-11-emptied-region-counts-as-heard`. With `OLD=1` it is expected to fail.

## Cost

While one region is away, another that gets a new disk is named too, though it answers.
