# Sound disks passed for old ones after a power cut

A model that tightened the simulator's checks found it. The simulator had asked the product whether a node takes an operator's word, and believed a refusal.
Once it judged refusals by what it had done to the disks, 5 seeds of 40 and 110 stories of 379 failed.

## How it showed

All five nodes lose power, and start again with sound disks. The last replica to rejoin then says `has_forgotten` and `awaits_acceptance`.
So `trellis status` reports a loss, and `trellis vouch` refuses the node. By reading, an `accept-loss` at that moment would give the shard up.
It ends when the peers answer again, so it lasts only if they are out of reach by then.

## Cause

A peer answers in its life k, before that life counts, so its disk says that life k − 1 was the last to rejoin. Another peer answers later, and knows that life k has rejoined.
`outrun_seats` holds the two answers against each other, and calls the first disk outrun, though by its own life. Three such answers are a majority.

## Test

`known_issue_sound_disks_do_not_pass_for_old_ones`. Every seed and story now fails if such a refusal lasts 3 s. The shorter ones are this bug, and a fix should remove that allowance.
