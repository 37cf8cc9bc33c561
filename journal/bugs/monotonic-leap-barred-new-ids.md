# A leap of one monotonic clock barred new ids after a loss

Found by `OFF=1 trellis-sim --seed 2626` in commit `6108112b`. Calls failed, and nothing was lost or run twice.

**How it showed.** Three monotonic clocks leapt by 116 s at 8.3 s, and a loss was accepted at 38 s. A claim whose id was made at 186.36 s got `id_expired`. That is final for the id, and the simulator kept retrying it.
The list barred ids until 186.53 s, so a new id would have run 0.2 s later.

**Cause.** There are two.

1. A node keeps the regions' clocks as offsets from its uptime. Between a leap and the next tick of the mesh, it reads them as that far ahead. `ClockHistory` stores that reading as a time that most clocks have shown,
   and takes them to run on from there until it hears a majority again. After a loss such times are barred, with a minute on each side, unless the shard still knows which ids ran then.
   One node's leap is enough, with every wall clock right. The simulator allowed for this, but the manual named only wall clocks.
2. The simulator allowed 2 s to hear the clocks again, and one node took 2.3 s. Three of its peers had leapt 0.4 s before it, so their echoes claimed to have been held for hours. That gave a round trip of zero,
   which a link keeps for 2 s. Beside it every reading of the peer's clock looked delayed, and was dropped.

Seed 75 `--with holes,total-loss,rot,early-acceptance` on `c06be69c` failed in the same way. After a leap of 170 s the list barred ids until 242.64 s, and the claim's id was from 241.26 s. Its round trips were not looked at.

**Fix of the first.** Leaving the reading out of the history would be wrong, since an operation may run under it. So the reading itself is gone. The mesh drops all votes at its first tick after 2 s without one,
and a copy of its rule now lapses by itself after 2.4 s, which is that and the longest round. A host that reads it before the tick sees what it would see just after: no majority's clocks yet.
A smaller leap is within the 10 s that the history tolerates. The simulator's allowance for leaps of monotonic clocks is deleted.

**That went too far.** A rule also lapsed when the mesh was merely late, and a host without one lets no id expire. `receipts-01` lets a day pass in two minutes, so its mesh is often 2.4 s behind, and it failed five runs of five:
an id that used to expire within 2.5 hours had not after 24. Now a rule lapses only if the machine's two clocks differ by over 2 s on the time since the vote.
So if both leap together, by the same amount, the first cause remains. The simulator does not draw that.

**Fix of the second.** An echo that was held for longer than its heartbeat has been away is not measured.

**Tests.** `a_loss_bars_no_new_id_after_its_minute_even_if_a_monotonic_clock_has_leapt` and `the_votes_do_not_leap_with_the_uptime_before_they_are_counted_again` fail without the first fix,
and `a_node_hears_the_time_soon_after_its_leap_though_its_peers_have_just_leapt` without the second.
`the_votes_outlast_a_late_tick_if_both_clocks_have_counted_the_time` and `receipts-01` hold the first fix to leaps.
