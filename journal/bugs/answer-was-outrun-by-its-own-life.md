# Sound disks passed for old ones after a power cut

Found by a model that made the simulator judge each refusal of `vouch`.

**How it showed.** All five nodes restarted on sound disks. The slowest then reported a shard to give up, and refused `vouch`, until its peers' answers were renewed. That mostly took under a second. By reading, an `accept-loss` just then would have given the shard up.

**Cause.** A peer answered before it counted, so its disk named an earlier life as the last that had rejoined. Another peer's later answer knew that the present life had rejoined. That passed for proof of an old disk, and three such answers are a majority.

**Fix.** Such an answer is dropped, and the peer is asked again (`look_for_outrun_disks` in `life/rejoin.rs`). To believe it instead would be unsafe: the news of the present life has replaced what the others knew of the earlier ones, so the disk may really have been old.
Dropping an answer is like losing its message, which the models already allow.

**Test.** `an_answer_is_not_outrun_by_the_life_that_gave_it`.

**Cost.** At most one more question to that peer, which was asked again anyway.
