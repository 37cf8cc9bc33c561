# Who speaks for a region

**The problem.** A claim named no region as unheard, and missed an add that west had acknowledged ([the bug](bugs/claim-heard-a-replaced-node.md)).
Its coordinator had polled west's old node. Neither had heard that the node was replaced, and nobody checked the coordinator's map.

An heir took edits once it had rejoined, which takes three of the four other seats. So the old node and one more replica may be out of date. That one may be the coordinator, the leader, or both.

## The options

| Design | Why not, or why |
|---|---|
| The offer carries the digest of lives, and the leader drops one that differs | This was the finder's suggestion, and my first guess. But the leader may be the replica that is out of date. It appends the claim, hears of the heir, and commits the entry, or a later leader does. The model's shortest trace has the replaced node itself as that leader. It also needs a new format, and `sync: all` may not be refused after an offer |
| The leader adds its own undrained seats to `unheard` | The same hole. And when all links heal at once, the old node may hand over before the entry is applied |
| Each entry carries the epoch of its coordinator's map, and whoever applies it names the seats that have moved since | Sound, I believe, but only from the next format on, and only after `finalise`. It adds bytes to every claim for a fault that takes two partitions |
| Every replacement forces a new term, and the heir waits for a commit in it | Sound, and simple to state. It costs an election in each shard of the replaced node, and an old build as leader would not hold one |
| **The heir waits until it has followed a leader to a committed entry of that leader's term** | Chosen. It is the last design without the election: Raft's messages pass only between replicas that know the same lives, so that leader knows the heir. No earlier term can commit any more, and a later one needs a vote from a seat that knows. No bytes change |

With that, only the coordinator can be out of date. It gets its entry from the leader, so it has heard by the time that it confirms. It drops the reports of seats whose lives it has learnt since the offer, and those seats are then late like any other.
A `Verdict` comes without a digest, so a coordinator that has had no entry takes the leader's `unheard` as it is. I first ignored reports after any verdict, and `a_new_leader_settles_an_entry_whose_withdrawal_only_the_old_one_has` showed that this names sound regions.

**`sync: all`** must know before its offer. An answer to a fetch has no digest, and a node that has left still answers. The feed already has a question whose answer has one, since format 5, so the coordinator asks that beside its fetches.
A majority's answers show that no heir has rejoined unbeknown. They do not show that the old node is still seated, and an heir takes edits as soon as that one has left. So a seat whose fetch says "refilling", as every unseated node's does, must answer too.
To ask all five would be simpler, but a node with a full disk, or one that awaits `vouch`, would then refuse every `sync: all`.

**A restart** must not make an heir refuse edits that it took before. The map keeps the succession until the heir reports that it has settled, and that now includes being announced. Before that, its log shows it.

## Other answers that go by one node's map

| Answer | Result |
|---|---|
| `session_lost` | [Wrong](bugs/session-lost-by-an-outdated-map.md), and fixed |
| Giving up the copies that an item's doubt waits for | It also went by "every seat has answered". It now holds the roll call. No story shows the old fault |
| The stable point for garbage collection | Sound by reading: it needs every seat's progress under one digest, and a node that has left says so |
| The feed's proof | Sound by reading: a majority under one digest |
| Backups | A model that tested this got exit 3 through a node with an old map |

## Checks

The model `heirs` has 3.1 million states with no violation, and catches six planted mistakes. Its first form kept who had answered the roll call and the heir, and did not end in 100 s.
Its second missed one of the six, since a candidate could not learn of a later term and stand again.
Seven stories are in `rules/replacing.rs`. Every seed with `late-returns` and five regions now ends with the scene in `demands/replacements.rs`, since in a storm the news always won the race.

## Cost

- A claim with `sync: all` sends four more short messages, and gets four. It waits no longer, since a majority is nearer than the farthest region.
- After a replacement, the heir takes its first edit about a round trip later than it did. In a planned move nothing changes, unless an earlier tenant of that seat is still awaited.
- A claim that is under way when a witness's new life becomes known names that region.
- Format 4 has no roll call, so `sync: all` keeps the fault until that is finalised. An heir or a coordinator of an older build keeps its part of it.
