# A sound founder refused an operator's word

Status: fixed. The simulator found it in 2 of 1,500 seeds, once its operator no longer accepted a loss beside a minority's harm.

**How it showed.** One disk was empty, and a majority had restarted soon after the founding. `vouch` was refused for a sound disk, so only `accept-loss` let claims go on.

**Cause.** A founder is a full member as soon as it has rejoined, but *filled* only once it has had all that its peers had. If it restarted in between, it passed for a disk that had been emptied.

**Fix.** A full member that has rejoined on its seat's first disk is only filling a new seat (`is_filling_a_new_seat`). An emptied disk is not on its first: its peers know of the earlier life.

**Test.** `a_founder_takes_a_word_before_it_is_filled`.

**Cost.** None. No bytes change.
