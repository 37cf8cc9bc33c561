# Excuses that the checks have lost

## The problem

A model that had written none of the checks held each against the promises, and found ten places where one demanded less. The first fixes of format 5 then added three more.

## What each demands now

| Check | It excused | Now | What then failed |
|---|---|---|---|
| Stories with `given-up` | The whole history | The named operations count as never answered. Named edits may vanish, as if a removal of just those were in doubt | Two stories lost a turn of edits without saying so. They now name them |
| The simulator's word for restarted disks | Any disk that had ever been harmed or cloned | Harm ends once the node has restarted, and its shard has settled with nothing wrong | Two stories, while the replica's own settling was enough: an old disk may be found out later |
| An erase, or a checkout whose receipt nobody got | Every edit that was sent before its answer | Not one that was sent after the round was seen to be over. In the simulator, not one that the agreed state lacked | Nothing |
| Erased outcomes | All but a repeat that came with a list | No lookup or repeat shows one under a token that covers the erase | Nothing |
| A decrease that a checkout carries | Counting in both rounds, or in neither | The next round gets what the receipt leaves, as far as the receipt tells | The checker's own model of a store, which carried nothing |
| `behind` for an item in doubt | Any list with 65 edits, or with nine and a second copy | Besides, one token must cover nine, and one of them must be from another node | Seed 2688, while all 65 had to be behind one token: its filters erred with 62 |
| The simulator's import | Small caches, and any harm to a disk | Only harm after the backup began | [40 of 150 seeds](bugs/import-never-met-its-list.md) |
| `stress-03` | No claim decided; four nodes; the first 10 s | Every claim is decided on the slow disks, none ever gets `no_majority`, and every shard comes to order at every node | Nothing |
| A bare majority's progress | Every link that drops frames while heartbeats pass was mended first | Those to the other regions stay, unless the majority needs a way round | Nothing in seeds 0 to 2,999, with the demand made of each that has such a fault |
| Sweeps | Overflows, debug assertions, repeated offers, and four features | They have them all | [A repeated offer](bugs/repeated-offer-gave-a-later-list.md), in one seed of 3,000 |

`order-11:OLD=1` is back, and passes. So are the new sessions of `libraries-23` and `libraries-24`, each with an exact count.
The first gets 5 where it once asked for 3: neither the session nor the emptied node has seen any milk, and a decrease takes only from what it saw.
The story that was ignored for its length is told once.

## What stays

- **`members-22`** demands `sync: all` only after a restart. A disk from before a move that runs behind a cut looks, to the others, like a node that has handed over and takes no edits. Waiting for every past tenant would let no node leave.
- **From outside,** an erase with `sync: session` may have seen any edit of its round. Only a recorder that sees the agreed states can say otherwise.
- **The word** is for all of a node's shards, as a real one is. It [has since been bounded](looser-checks.md). Since [one harmed disk can stop a shard](waiting-beside-one-harmed-disk.md), 3,000 seeds give it to about 1,200 nodes.
- **One allowance is new.** A seed had a fresh id refused after a total loss, since it lay between ids from devices 25 s ahead. A list keeps only four intervals of those. The seeds waited for that time, until the store was fixed.
- **`tombstones`** still takes the mean of twelve lists. That was not looked at again.
