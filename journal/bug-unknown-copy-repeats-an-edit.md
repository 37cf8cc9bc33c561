# A second machine on a node's folder made an edit count twice

Status: open. No fix has been tried, and it has no story yet.

## How it showed

`trellis-sim --seed 20114 --with total-loss` on `d009ca8` broke `removals_hold`.

## Cause

As read from the seed's events: a copy of west's folder ran behind a cut, beside the real west, and took a repeat of an add.
The cluster removed the add. It knew nothing of the copy, so its cut did not wait for that, and it forgot the add once the id was old. That takes a minute, or 2 s in this seed.
At the heal the copy handed its row over, and the add showed again.

To drop such a row would lose an acknowledged edit whenever it is the only copy. To tell the two apart, a list would have to keep every id.
[The faults page](../docs/faults.md) admits the same for a disk that was declared destroyed, but not for this one.

## Other seeds of that run

With `log-holes,backups`, 30028 and 30442 broke `outcomes_never_change` after `accept-loss`, and 30406 reported a loss though none had happened.
