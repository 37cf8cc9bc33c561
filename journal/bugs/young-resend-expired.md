# A young resend got `id_expired` under a fast clock

Status: fixed from format 5 on. Found by the simulator.

**How it showed.** A stranded session's resend needed a second copy, to name its earlier edits. A node whose clock was ahead refused it.

**Cause.** By that clock a collection might be dropping the first copy, and the new one would then count again.

**Fix.** The new row says that its replica had another copy. If that is gone when it merges, the mark of its id spends it. An id that a node made leaves no mark, so its resend gets `unknown` while the session's edits are out of reach.
At first the copy was simply taken, and the test world found items [disputed](returning-disk-miscounted.md) with no fault.

**Test.** `a_young_resend_is_taken_under_a_fast_clock`.
