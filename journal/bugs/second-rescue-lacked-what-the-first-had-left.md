# A session's second rescue failed for what its first had sent or skipped

Status: fixed. The seeded schedules found both, each about once in 1,000.

**How it showed.** A session was rescued, went on editing behind the cut, and claimed again. In one form the majority answered its prepared edit's copy with `behind` until the heal. In the other it held the item in doubt.

**Cause.** A rescue skips an add that the session has since removed, and the claim then lets the log drop it. A text that was prepared earlier still named that add, which nobody could send any more.
And a copy named only the edits of its own rescue, though its token had seen the first copies of those of an earlier one.

**Fix.** A rescue also sends a removed add if an unanswered edit names it. A copy also names those of the last 256 agreed edits that a rescue has sent.

**Test.** `sessions-16`, by a model that found the first too. And `sessions-10`, whose seeds 39 and 1720 can show the first, and 1047 the second. A seed repeats only nearly: 1047 failed 6 of 104 times before, and 0 of 104 after. Seed 39 failed 5 of 42 times, and then none.

**Cost.** A later rescue's copies have a longer `after`.
