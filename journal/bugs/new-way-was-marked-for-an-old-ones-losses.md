# A sound link was marked for another way's losses

Found by a model tracing failing seeds: 510020991 on 5a63d1f7. It was not run on real processes.

**How it showed.** A bare majority decided no claim for 14 s, until the run ended. All links but two flapped.

**Cause.** A node's probes had been lost on a relay. It moved to the direct link, and 80 ms later marked that as blocked for the same probes. A mark ranks below a flapping way, and lasts 30 s.

**Fix.** No way is marked that has been in use for under 1.5 s.

**Test.** `a_way_that_was_just_taken_is_not_marked_for_the_frames_that_another_has_lost`.

**Cost.** A way that is blocked from its first moment is left after 1.5 s at the earliest.
