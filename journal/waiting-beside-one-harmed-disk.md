# Waiting for an operator beside one harmed disk

Status: tried, and not kept. The two second winners remain.

## The problem

A won claim is forgotten if the leader's log has a hole and two disks are put back without a sign, or if two disks are empty and an heir's is put back.
Three disks of five are harmed, but only one or two show it. [The review of the limits](limits.md) said that a wait would end both, and did not build it.

## The trial

`bar_by_everyone` gave no bar while some disk was known to be harmed and a majority of the seats did not count. Only a word could then end the wait.

| | Without the wait | With it |
|---|---|---|
| The two histories | A second winner | The shard waits |
| 111 stories of logs and disks, told once | | 42 more fail |
| Seeds 0 to 199 | Clean | 42 fail: 38 never settle, and in 4 an accepted loss does not end |

## Why it was not kept

One bad disk and a loss of power, or two restarts beside it, would stop every shard of that disk until an operator vouches, though all five regions are connected.
[The guarantees](../docs/guarantees.md) promise that such a cluster goes on, and the simulator would need a new allowance in one seed of five. A harmed disk takes no word, so that rule would have to change too.
Three snapshots would still fork the shard.

No narrower rule was found. The answers of the two histories equal those of twins in which nothing was lost, and which are stories.

## Repeated offers

With every message repeated, [9 of 600 seeds once had two winners](messages-in-any-order.md). That was under holds. On the present protocol, 400 seeds `--with datagrams` in which offers were repeated too were all clean.
[The simulator now repeats them](excuses-taken-back.md).
