# A fast device's lost claim ran again

Left open by [an earlier fix](lost-claim-ran-again.md), which bars only the ids from before the damage was found.

**How it showed.** Bobby won one egg under an id ten minutes ahead. Holes took that entry from every log. After `accept-loss` his repeat won three.

**Fix, in part.** Ids may be 90 minutes ahead. So on an object that has lost turns, an id without an outcome from the 90 minutes after the loss is expired, unless it is within 10 s of the present. A barrier makes that final, as for any old id, so no replica decides differently.

**What is left.** Take an id of time T that arrives at T, after the word. In one history a right clock has just made it. In the other a fast clock made it earlier, and it ran in the lost turn. No disk differs.

| Tried | |
|---|---|
| Refuse all ids of those 90 minutes | Safe in both, and it was built. The repeat was refused, but the list took no claim for so long, which `accept-loss` exists to end. 23 of the 33 other stories of `logged_turns` failed |
| Note the times of ids from ahead elsewhere | The same damage can take the note. And a busy shard always has some id far ahead |
| Go by the token | A repeat may carry a newer one |

A loss of most disks leaves no trace in any list. The same rule was built for all of such a shard, and its story passed. But 3 of 500 seeds with `early-acceptance` then failed, two of them by refusing new ids from right devices, with `clock-leaps`. It was undone.

**A regression.** At first ids from ahead were expired too. Each then shut out the right ids of its millisecond, and past 64 the gaps between them: 34 of some 210 right claims expired. A model testing the fix found that.
Such an id now gets `invalid`, which stores nothing. `afterfix-80` shows it.

While the clocks are in doubt an id may be a day ahead, and that is not covered either. Format 6 [closes both](../epochs.md#ids), by letting ids be only a minute ahead.

**Tests.** `a_fast_devices_claim_that_was_given_up_in_format_5_runs_again_neither_before_nor_after_its_time`.

**Cost.** For 90 minutes such a list refuses callers whose ids are over 10 s off, and a claim that took as long to get through. The simulator allows that answer for ids that were sent before the word, where it went by their dates.
