# A history needs an identity, and an address is none

5 January 2027. Crashes had broken nothing, but ordinary steps of an operator had. A restore into a cluster that had
started, a node started once without `--join`, and five emptied disks each gave an item two winners. Another cluster's
folder crashed four healthy nodes. A founder took its number from the order of `members`, and a cluster whose machines
all got new addresses never formed again.

These have two causes. Nothing said which history a folder was from, so any disks that met and had the same name began or
continued one. And a node was whoever had a name in a config, at whatever address the map had last stored.

The options below were weighed on paper. Only the chosen ones were built.

## Who draws the id

| Option | Why not |
|---|---|
| A hash of the founders' disk ids, so that two `init`s agree with no coordinator | Snapshots of the empty folders would found a second history under the same id |
| A hash of a nonce from each process | One restart between two surveys gives two ids |
| Two phases, in which every founder promises | An interrupted one leaves promises that somebody must release |
| **The first founder draws it, after a survey of all** | Chosen. Its saving the first map is the whole commit, and `init` is only a plea to it |

The others learn of the founding just as a node on a new disk learns of its cluster, so there is one path for both. A
restored folder makes the same plea unasked. The survey also checks that some restored node has each shard.

## An id is not enough for a shard

With several nodes in a region, all the disks of one shard can be emptied while other nodes keep the map. They then look
just like founders. So the first map names the founders' disks, and a shard begins empty only if a majority of its seats are
those very disks, and have yet to finish founding. To ask it of all seats would strand a cluster that loses one disk
in its first second. A majority is enough, since nothing can have been decided without one of them.

## Asking who is there

Nodes that share no cluster or number cannot shake hands, so there is an inquiry: one signed question and answer. It goes to the
peer port. The HTTP port, which joining already used, would have taken less code, but a cut does not apply to it, and `init`
would have succeeded with the peer ports closed.

The same inquiry finds new addresses. Those cannot wait for the map, since the map needs a majority that has met. A dial
alternates between the map's address and the one at which the node was last found.

A running node never exits on a peer's word. If the nodes that its config names are of another cluster, it only turns clients
away, and only while it reaches less than half of its own neighbours.

## Two processes, one node

An empty disk at a **new address** gets a new number, and the old one is dismissed and awaited, like any node that was removed in its
absence. An empty disk at the **same address** keeps the number, with no change of the map. Giving it a new one too would have
been more uniform, but every replaced disk would then need `--destroyed`, and a majority without it.

That leaves copies of a folder. "The newest disk wins" was set aside: a node that starts once with its volume not mounted would
lock out its real disk. Instead the process that answers at the map's address keeps the number. The other takes a number outside the
cluster, and hands over like a removed node. It may have the same address as the first, so it opens every lane itself.

**A wrong guess:** that one of the two is always at the map's address. The operator's scenario moved a node and cloned it a second
later, before the map had followed, and both served (seed 7, on the seventh run of that scenario). A folder now also remembers where it last
ran, and a copy asks there.

**What remains.** While two copies cannot reach each other, both take edits and `sync: all` does not wait for the second: a copied disk cannot be
told from a moved one. And a new machine is no part of the majority that admits it. If the others have restarted and need its region
to rejoin, an operator must vouch for them. Letting it take the old number instead would have dropped the old disk from
`sync: all` on nobody's word.

## What following the docs found

Each of these was first seen on five real processes of 16 shards, with 32 claimed lists.

| Slip | What happened | Now |
|---|---|---|
| One region is restored, and fails before the others are filled; or every disk is emptied but for its small files | All 32 lists read empty. In the second case a backup exited with 0 | Replicas that are all refilling speak for the shard only if they have its log, or are founding it |
| `log/` is deleted on every node | 31 of 32 items were won again | A store with not one record after it counts as an empty disk, and is no history to continue until the loss is accepted |
| Two regions are away, and the other three disks are emptied | All 32 items were won again, silently | A shard whose seats are mostly empty waits until the loss is accepted. It also waits if the two were in fact up to date, which nobody can tell. A restore of one region looks the same, and is told by its log, in which no election has been held |
| The folders move to new machines, and the old machines boot empty | They took their numbers back, and all five real disks stepped aside | An empty disk takes a number only on the word of a member that is where the map says, and not while that node answers elsewhere |
| A folder is moved aside while its node runs, and a backup is restored in its place | The node wrote on into the new folder, and the old one lost its latest claims | A folder is checked to be the same before each use of its name. The lock is on the folder itself |
| The old machine's name resolves to itself | It never found its twin, and both served | A node that loses a link asks a neighbour to look at its address |
| Two machines join under one name at once | One replaced the other, and was then refused for it | One that is still entering counts as running |

## Old machines

5 January 2027. One case was left of the fourth slip above. With the new machines started two seconds apart, four had formed a
majority before the fifth began. Its old machine then took its number, and the real folder stepped aside as a copy. No data was
lost, but stopping the old machines left a region without a node.

When it enters, such a machine cannot be told from one whose disk was replaced, and that must need no operator.

| Option | Why not |
|---|---|
| Ask the others where their configs list the node | When one node moves, only its own config changes |
| Give the number back to the folder | The empty disk may have voted. Two such swaps at once are two forgetful disks, where rejoining allows for one |
| **The folder retires as a copy, and then takes the name under its new number** | Chosen. Its seats come by ordinary moves, and the old machine hands over like any that was replaced |

The folder has saved its new number before it asks for the name, so a crash in between leaves the old machine serving. It
outranks only a twin with another disk id, which entered empty within a day, and only if it has itself been given a new address.
The price: an old disk that is started elsewhere within that day, only for its edits, becomes the node again.

The first version took "a new address" to mean another than in the folder's map. That also fits the old machine, once it
has heard of the move, and in 8 of 18 runs that restarted three of them, one or two took their names from the real folders.
An address that the name has left now never counts, and none did in 18 further runs.

If most old machines have entered, the map has no majority and nobody can retire. The folders then wait, say why, and carry on
under their own numbers once the old machines stop.

**A sibling.** An old machine that was refused is started again by its service manager every two seconds, and would have
replaced the node at its next restart. The map now remembers the addresses that each name has left.

**A wrong guess:** that the last slip of the table was fixed. It came back once, on a busy machine. The likely cause, which a test now
forces: a node drops the questions that reach it just as it finds its place. The namesake asked for the name, got an answer a moment later, and
exited, and the map then gave the name to it. It now asks twice, and does not leave while its plea may yet be granted.

**A suspicion that was wrong:** that a new address deadlocks three regions. On real processes of 16 shards, 37 runs moved one,
two or all nodes of one to seven regions. Another 44, in two, three and five regions, swapped two addresses, moved a node while
another was down, after a power cut or during a move of shards, or replaced a machine. All ordered again within five seconds.

## An image from before `init`

5 January 2027. A waiting founder has a disk id, and `init` records it. So a machine that was put back to an image from that time
counted as a founder again, and told its peers that its seat had promised nothing. Two of five, behind a cut with two that were behind,
forked a running cluster: positions were given twice, and replicas stayed apart. Two empty disks are safe there.

A new id at each start would end that, but also the right to run an interrupted `init` again. So a folder keeps its right to found only if
the survey asked this very process, or if every member that answers is still founding. Otherwise it enters as any empty disk.

## The nodes that a restore forgets

5 January 2027. The founders were stopped and restored in place, while nodes that had joined ran on or were started again. We tried 41 orders on
real processes of 16 shards, with clients at every node: one, three or five joiners, one whose `join` names a stopped node, a removed one, or an
old founder; up throughout, between the founders, or after them; the empty founders first, the restored one first, or all restored. 27 failed.

| What happened | Cause | Now |
|---|---|---|
| The empty founders entered the old cluster, and acknowledged about 200 edits there. The restored one was refused, with the advice to empty every folder | A waiting node followed any member that called on it | It follows only the nodes that its config names, unless the caller's map shows that all of those have gone |
| The same through an old founder, even when the restored one had started first | That one exited at the first sight of a cluster | It stays, and holds the empty ones back, until members outnumber it |
| Five joiners served on beside the new cluster, and 130 items had two winners in 13 s | They had all five seats of half the shards, so none felt alone | A node that finds one other cluster at its members' addresses, in most regions, turns clients away |
| So did one joiner, with edits alone | Its config led to no running node | The same. It holds under a new name too, since a node now says who it is to any that has the secret |

| Option | Why not |
|---|---|
| Never follow a caller | The last founder to remain could no longer have its disk replaced with the same command |
| A restore waits while an old node calls | The specification has it found once all have met, and a node that is started later would remain. `init` does wait: it would hide that half a cluster is left |
| Give way to any cluster that was restored from one's own | A rehearsal would close the real cluster |
| Give way to one stranger at a member's address | So would a rehearsal on a dead member's machine |

**What remains**, in 2 of the 41 orders. An empty founder that starts before any restored one, and finds an old founder running, enters the old cluster.
It sees just what a replaced disk sees during an outage, and that must serve. Its edits spread in the old cluster, and are lost only if the operator then
restores again. `restore`, which comes before any start, warns of such a founder. And whatever a forgotten node acknowledges before it finds the new cluster is undone, like all else that came after the backup.

## The unit and the fleet

The commands of `docs/deploying.md` were run word for word against five network namespaces, with stand-ins for `ssh` and `systemctl`. The
stand-in ran the unit's command as its user, with no capabilities, and started it again as `Restart=` says. Then came a kill, a join and a restore.
A trace showed 66 kinds of system call besides the eight busiest, all within the unit's filter, no memory both writable and executable, and no write outside the
data folder. `systemd-analyze verify` has no complaint.

`scripts/fleet` ran `init` at every start, so emptied folders would have passed for a new cluster. It now does so once for each `--dir`.

## Silence

The first node to return from a region's outage was given all the region's shards, since the others had been silent for long
enough. Neighbours cannot tell an outage from a death, as they may know only one node of a region. So they now report after a tenth of
`replace_after_s`, and each steward counts only the time in which others of that region answered its probes.

## Tokens

A token from before a restore or a new secret got `invalid`, which no library recovers from. It now gets `session_lost`. It cannot be
verified, so two short marks and a checksum tell it from a damaged one and from a stranger's. They choose only between two refusals.

## What it costs

Five nodes of 16 shards, with round trips of 100 ms, on a machine that was very busy with other work. Medians.

| | Before | After |
|---|---|---|
| From a start until `/readyz`, of 7 | 0.47 s | 0.60 s |
| The same behind a cut, of 5 | 1.58 s | 1.59 s |
| A token after one edit | 27 characters | 36 |
| The demo with 55 nodes, until it is ready, once | 2.7 s | 4.1 s |
