# A small leap of the uptime ended timed claims early

The simulator found it: seed 4100204 `--with holes,log-holes,early-acceptance,incarnations`, just before `a2c8d9e3`.

**How it showed.** One node's monotonic clock leapt 248 ms. Six seconds later, with all clocks right, a claim of one second ended after 0.76.

**Cause.** The time that has surely passed is an offset from the uptime, and was never lowered by under 250 ms, lest noise bring back what had expired. So such a leap stayed in it until a restart.

**Fix.** It is held at most 50 ms above the likeliest time (`mesh/src/clocks.rs`).

**Test.** `a_small_leap_of_the_uptime_does_not_stay_in_the_time_that_has_passed`.

**Cost.** A link that becomes much slower in one direction can set that time back a little, which only makes things expire later.
