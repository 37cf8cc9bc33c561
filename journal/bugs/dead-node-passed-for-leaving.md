# A dead node passed for one that leaves

`trellis node remove` of a dead node hung once in CI, in `operators-16`. The suspects were the new elections and the filling of a moving shard. Both were wrong.

Eight loops of the case on four busy cores hung 3 times in 196 runs. Each time `status` showed the dead node as `leaving`, and its heir as settled.
The case kills the node behind a cut, heals, and removes it at once. The healed link then delivered the node's last messages, and the probe took
any message for an answer. So the cluster waited for the node to hand over, which it would have done until `replace-after`.

| Option | |
|---|---|
| Have the command probe again while it waits | It would also dismiss a leaving node that only restarts |
| **A reply echoes the time of its question** | Chosen. A message from before the probe no longer counts, for `node add` and for replacing a silent node either |

A node that dies after it has answered is still waited for. To give the command again dismisses it.
