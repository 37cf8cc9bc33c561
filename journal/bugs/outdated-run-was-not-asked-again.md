# `sync: all` was refused with no fault, on a hot list

Found by a model tracing failing seeds: 510010091 on 5a63d1f7. It was not run on real processes, where it takes over 1 MiB of outcomes in a round trip.

**Cause.** A peer that was ahead answered the fetch with only a run of outcomes. Raft had brought those meanwhile, so the run was dropped, and the next fetch waited 0.6 s. After four rounds the claim got `not_all_heard`.

**Fix.** The peer is asked again at once. A steady flood could still outrun that.

**Test.** `a_peer_is_asked_again_at_once_if_raft_has_overtaken_its_run_of_outcomes`.

**Cost.** None was seen.
