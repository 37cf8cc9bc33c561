# A catch-up yielded to a slow machine for as long as the load lasted

Found by the benchmark [on fifteen machines](../whole-peak.md#the-third-run-at-full-size): five nodes stayed 11 to 23 million edits behind, and copied at most 450 lists a second.

## Showing it on one machine

Five nodes had a core each, the `quick` profile and their data in memory. Each figure is of one run. West, the busiest, carries a scale of about 0.065.

| Tried | Result |
|---|---|
| One node runs for a third of the time, at scales 0.05 and 0.075 | Nobody fell behind. A slow node sheds its clients, and merges in larger batches |
| Busy loops leave it a quarter of its core | The same, and no claim failed |
| They leave it a few percent, for 45 s | It fell 325,000 edits behind, and was level within 8 s of its recovery |
| **It returns from a cut of 24 s, and is paused for 200 ms in every 400**, at scale 0.03 | It copied 50 lists a second, and fell further behind until the load ended |

So it takes both a gap and a machine that is still slow.

## Cause

The window of fetches closes while claims and edits queue, since on [a narrow link](../jammed-lanes.md) its fetches are the queue. A starved machine or a slow disk delays
those lanes too, whatever the window does. At 100 ms it stayed at 30 objects, and from 210 ms at 8. The window is shared, so one slow peer also slowed the catch-ups from all others.
Edits that only the slow node had reached the others at the same pace.

## Fix

A window that has been narrow for a second is closed to 8, and each source's delays are measured for a second (`spread/standing_delay.rs`). For the next 20 s only what exceeds
them counts. Nothing is excused on a link that the transport calls full.

One mean for all sources was not enough: a node with a quick and a slow source still lacked a quarter of its lists after a minute.

## Leaders were passed round

An overloaded node hands its shards to the best placed of the others. With mostly edits, and more load than the cluster carries for long, all 1,024 went from the slow node to south,
which was then overloaded too, and from there by way of central to east, the worst place. East still led 684 of them 45 s after the fault.
While any replica is shunned, the best two now share the shards (`cost_to_match` in `mesh/src/leading.rs`).

## Tests

`stress-04` makes the delay with a slow disk. Before, each node still lacked 4,400 lists after a minute. Now all are level in about 20 s.
Also `it_yields_only_to_a_delay_that_it_adds_to`, and `overloaded_nodes_leave_no_one_node_all_the_shards`.
No test saw it because every fault ended before the catch-up was judged, and the simulator has too few lists to fill a window of 8.

## Delays that swing

On three cores that other work had saturated, `stress-04` took up to 142 s in all, where it takes about 45. Some nodes then copied 15 to 60 lists a second for half a minute or more.
Our reading is that one second's mean is too low when the delays swing, and then stands for 20 s. The case runs among the calm ones.

The longest delay now stands in place of the mean. And if the window has been back at 8 for 0.7 s, a longer delay raises that, since the window cannot be its cause.
`a_delay_that_swings_does_not_keep_the_window_narrow` failed before and passes now. The price is that one hiccup in a measurement is excused for 20 s.

## Cost

A narrow window runs at its narrowest for about 2 s in 23. Beside a slow machine a catch-up takes more of that machine's time, up to the quarter that a worker allows.
While a node is shunned, half of the shards may be led from the next best region, which costs 10 ms in the demo's network.
