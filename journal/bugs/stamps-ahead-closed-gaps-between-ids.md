# On a list whose stamps were ahead, a fresh id expired after a loss

The simulator found it: seed 4200255 `--with holes,log-holes,wrong-devices,total-loss` on `395e1846`.

**How it showed.** Five seconds after `accept-loss`, a claim with a new id from a right clock got `id_expired`.

**Cause.** A list keeps the gaps between its ids from ahead open, so that new ids can be told from lost ones. It judged what is ahead by its stamp, which wrong clocks had left two hours in the future.

**Fix.** It goes by the operation's own time (`object/slot.rs`). That costs nothing while clocks are right.

**Test.** `ids_from_ahead_stay_apart_on_an_object_whose_stamps_are_further_ahead`.
