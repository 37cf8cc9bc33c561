# An operator's word overruled what peers knew

## How it showed

An operator vouched for a disk that was a snapshot, while a peer in reach had the claims that it lacked. Items got second winners (`order-04`).
The word was also taken after peers had shown the disk edits of its own that it lacked (`order-08`).

## Cause

`vouch` dropped the bar and adopted no hold, whatever the peers had answered. Missing edits only put a disk in doubt, and a word settled any doubt.

## Fix

The word stands in only for peers that are out of reach, or silent for five seconds (`life/vouch.rs`). The bar is the best log in reach, and the holds of those peers are
adopted, though never in place of one of the disk's own that may be decided. A word is used once, and lapses after ten seconds.

A disk that lacks an edit of the last run in which it counted is outrun, and no word is taken for it. Edits of other runs prove nothing: a copy of the folder may have
taken them behind a cut, and the simulator showed that refusing those leaves a sound disk with no way out. Just after a start, the node waits up to two seconds for its peers before it judges.

## Test

`crates/sim/tests/rules/restarting.rs`, and the two cases. The models have true words, and the mistake `AdoptOverAVouchedHold`.

## Cost

A word takes five seconds to work while a peer in reach cannot write. If the peer with the best log dies before it has handed that on, the word must be given again.
Three disks that each lack edits of their own now wait for `accept-loss`. The disk's state names its last run, which is part of folder format 3.
