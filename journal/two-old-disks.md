# Two old disks at once

*5 January 2027*

Signs were not enough, and the first of the options below has [since replaced them](bugs/two-old-disks-forked-lists.md).

**The problem.** A restarted replica learns what it may have forgotten from three peers. That allows for one forgetful disk. Somebody who
followed the operating docs and made every slip they could think of put two old folders back at once, behind a cut, beside two replicas that had
lagged. Each old disk was the other's third answer, and items got second winners. Machines that boot without their volumes lead there by themselves: the
real folders are then the old ones.

## Options

| Option | |
|---|---|
| Count only the answers of replicas that have rejoined, or else wait for all | Safe with any minority of old disks, and needs no signs. But after a power cut with one machine dead nothing would order, and the specification says that three answers will do. |
| A counter on every disk, sent with each heartbeat and stored by the peers | Finds every snapshot from before the last contact. It costs a write on each node for each peer, and a second path to disk beside the shards'. Not built. |
| **Look for signs in what is stored anyway, and count no answer of a disk that shows one** | Chosen (`life/doubt.rs`). An ordinary restart is as it was. |

There are three signs, since each has a blind spot. Without any one of them, its story gives milk to two shoppers.

| Sign | Finds | Misses |
|---|---|---|
| A file's inode has changed by another hand than the node's | `cp`, `tar`, `rsync`, however recent | Snapshots of a device, and a real folder that comes back |
| The seat has had a life that did not run on this disk | Anything from before the node's last start | A snapshot of a running node; a start that an operator vouched for behind the cut, which only one sound peer knows of |
| A peer has an edit of this node that the disk lacks | Under load, any snapshot more than a moment older than the cut | Quiet shards |

The first went by one file's inode and time of birth at first. An outsider then put copies back *onto* the folders, which keeps both, and had second
winners on 16 lists of 16. It now goes by the time of the inode's last change, which no tool can set. `chown -R` therefore counts as a copy.

The second needed more than comparing counts. An old disk that restarts twice overtakes the life that it does not know, and peers kept only the
greatest. So lives now name their *branch*, the starts of one disk since it last rejoined, and two branches that overlap join to a life that nobody has. That
spreads as any life does, and voids every answer that was given before. A life that has rejoined is known to three peers, so one of any three
answers that is not itself old brings it to light.

The third is also judged by the asker, since a peer may answer before it has found itself out.

## What it costs

A sign is no proof. Folders that were moved to new machines are copies, and a clone that ran for a second has had a life. So doubt never discards anything:
it only makes two such nodes wait for all regions, or for an operator's word. A seat that is being filled or moved counts as the second. Otherwise, with one in doubt or with every region there, nobody waits.
This is a departure from "three answers will do", for disks that show a sign.

**Wrong guesses.** That an answer in doubt should never count for the bar: a sound replica then took the highest of three logs where it used to take the
third of four, and nobody could be elected when that peer died. And that a majority in doubt should wait for `accept-loss`, as an empty one does: three
machines that had started without their volumes would then need it, with nothing lost.
And that a disk need note its files only once it is a full member: a founder's word counts before that, and copies from a cluster's first moment forked 4 of 100,000 seeds.

## Proof

The same outsider rebooted all five machines in turn without their volumes, let each refill, and then mounted the volumes. The cluster went back in time without a
word. Doubt could not stop that, since it gives way once all have answered. So each replica also stores the last life of every seat that it knows to have
*rejoined*. A disk that lacks such a life is *outrun*: nobody can vouch for it, and a majority of them waits for `accept-loss`. Empty disks that never counted leave no such proof.

After an accepted loss, terms go on from the clock's count of seconds, since the last one may be known to nobody.

Not built: letting a sign in one shard put the whole node in doubt. The other shards may have rejoined a moment earlier, so it would promise nothing.

## What no rule can tell

South and east are cut off. West and central are snapshotted while running. They and north decide a claim. West and central are put back,
north dies, and the cut heals. Now take the same story without the claim, in which west and central merely restart. The four that are connected have the same
bytes in both. The specification has them order in the second, so they do in the first. The first option above would refuse both.
The same goes for two real folders that return after their nodes ran on copies behind the cut, by an operator's word. That one is open, and
an outsider got second winners from it in 3 runs of 3. Refusing to vouch for a copy would end it, but would strand a cluster whose folders were moved while a region was dead.

The simulator's `old-disks` gives a shard two forgetful disks at once, by its own account of which must show a sign.
