# Narrowing the simulator's allowances

A review named five places where the simulator had become looser than on `861fd06`. Each was taken out, to see what then fails. [What is left](../docs/simulator.md#what-the-simulator-allows) is in the page on testing.
The counts are of `c538134` and the commits just after it.

| Allowance | Why it was made | Without it | Now |
|---|---|---|---|
| The operator vouches after an outage beside a region that is gone, though no disk is harmed | Since `68ecd56` a restarted replica needs three peers that count, or all four. The specification leaves this wait to an operator | 80 of 3,000 seeds never settle | Narrowed |
| The operator accepts a loss over a hold that is in no log | The documents leave that wait to a person | No seed of 3,000 `--with log-holes` fails over it. One story relied on it | Gone. The story gives the word itself. It had also covered [a wait with nothing lost](bugs/two-harmed-disks-stop-a-shard.md#an-offer-in-three-holes) |
| No limit on ids from ahead | The limit moved from the node's door, which is not simulated, into the replica | Nothing changes without `clock-leaps`. With it, 280 of 1,500 seeds refuse an id | Only with `clock-leaps`. It hid [two wrong refusals](bugs/right-ids-refused-as-ahead.md) |
| Six plots were told once or twice | They are long | They pass eight tellings, or fail as expected. Two take over a minute | Gone |
| With `overload`, the final lookups came 100 ms apart | A lookup writes to the log, whose queue may hold only 1,500 bytes | 1 of 1,000 seeds sheds a lookup | They come at once. One that is shed for that reason is sent once more |

## The operator's word

An outage was recorded whenever three replicas said that they did not count, or merely had an older map. It lasted until all had settled, and then let any shard of any node have a word.
So a store that doubted its sound disks could make its own outage, and be rescued.

Now a replica that has counted since its start is taken to count still, unless the simulator has harmed or cloned its disk. An outage ends once a majority has settled, and only a node that waits in that very shard gets a word.

Two mistakes were planted by hand, to try this:

| Mistake | Seeds that failed |
|---|---|
| A running replica rejoins anew when a peer that is out of reach is to be replaced | 9 of 300 `--with operator`. None without the rule for replicas that have counted |
| A restarted replica waits for all four peers | 20 of 200, by the limit on the time to rejoin, which was there before |
