# Each add of a backlog had all waiting decreases judged again

Status: fixed. No release had it. Found by a model testing the core.

**How it showed.** 30,000 decreases waited for an add behind a cut. The 3,000 adds before that one then kept the nodes busy for over 10 s.

**Cause.** An idle decrease was filed under the end of its span, so every earlier add woke it.

**Fix.** It is filed under the start, and only an add within the span wakes it.

**Test.** `an_add_has_no_decrease_judged_again`, which counts the work.

**Cost.** 8 more bytes for each such span.
