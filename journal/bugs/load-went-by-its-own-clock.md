# A load dropped timed claims by its own clock

A model testing the operator's tools found it.

**How it showed.** On a machine whose clock was ten minutes ahead, a claim with five minutes left was neither made nor named.

**Cause.** The time left came from the machine's clock.

**Fix.** It comes from the library's clock, which follows the median of the nodes'. That corrects only errors of over five seconds, so the last read checks each end, and a `keep` makes up for one that is early.

**Test.** `loads-04`, `loads-05`.

**Cost.** A claim may end up to ten seconds late.
