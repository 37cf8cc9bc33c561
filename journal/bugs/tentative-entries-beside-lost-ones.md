# Tentative entries beside lost ones

On `d009ca8f`, `trellis-sim --with log-holes,backups` failed seeds 30028, 30406 and 30442. Reading that path gave two more bugs, which no seed had shown.
Each has a story in `crates/sim/tests/bugs/{logs,logged_turns}.rs` that fails without its fix.

## A false report of a loss (30406)

The only whole store had entries whose confirmations a hole had cut off. The leader had trimmed them, so it could answer only with `Settle`.
That needs a majority, and the majority was waiting to copy the shard from that store.

- Salvaging confirmations from behind the hole would miss those in it.
- Answering only until the term is open left the same deadlock within one term.
- **Chosen:** the leader says how far it has applied, and where its log ends. The model has the rule, and the mistake of overlooking withdrawals.

## A claim on an item that was never there (30028, 30442)

A hole took an uncommitted entry from the leader's log. After `accept-loss`, the unanswered claim behind it was restored as held, without a position.

- The list alone cannot show that the claim lost, since the lost entry may have brought the item in its `offered_edits`. So an entry now says,
  in one byte, whether its delta covers all earlier edits. If so, and it has no add of the item, the claim holds nothing.
- Each restored step without an outcome takes a position, after those that have one.

## A stranded withdrawal lost its claim

A new leader dropped the operation of a stranded withdrawal if the withdrawn turn was taken, believing that it had run there.
But a turn that is taken as withdrawn looks the same. An answered claim was lost though four logs had it. The leader now looks up the outcome.

## A lost withdrawal forked the list

One replica had fetched the withdrawn turn, and holes took the withdrawal from every log. `Open` then ran the claim at the others.
The new leader now fetches each undecided object first. At first it withdrew again what was taken without an outcome, and waited 3 s for its peers. Stories forked both:

- If the withdrawal's own turn is in the row too, its outcome makes the withdrawn entry look as if it had run. Positions are the same either way, and a turn in every outcome would cost memory for good.
  So the leader no longer judges. It replaces the entry with a *placeholder*, which no replica can take, and each fetches that turn. This also covers a stranded tentative entry, which was proposed again unchecked.
- A peer that was silent for 3 s kept the only such row. The leader now waits for every seat, as `accept-loss` does anyway. An acceptance lasts until a term has opened, so the next leader waits too.
- A leader whose own row had rotted did not ask at all, since its repair may need the term to open. It now asks without waiting for that repair.

- A damaged peer was excused after 3 s, for the same reason. A story forked that too, with a peer whose damage was in another list. No silence is excused now.
  A peer that has lost the row answers with what is left of it, and that counts.

## A claim that was never committed got `id_expired`

It was restored like one whose outcome is lost: 1 seed of 2,000 with these features. No seat could show that it never had the entry, because
`Record::Reached` also counts the links that a replica has pooled. So each now stores, as it rejoins, how far its own log may have lost entries (`repair/log_copy.rs`).
An empty disk, an outrun one and a log with no end say "all, up to this term".

| If fewer than a majority may have had the entry | |
|---|---|
| Drop it | Two disks that were put back without a sign would hide its commit, and the item would be won again though a log had the claim |
| **Run it afresh,** on all merged edits | Chosen. Its id gets an outcome. With those two disks the item keeps its winner, though a repeat may name another quantity |

It is dropped only if its edits are gone, or its id may have run. A claim that may have been committed still gets `id_expired`, since its caller may have been told an outcome.

## Two seeds that the new byte drew

- A device's clock was 25 s ahead, so after its last edit the list got a pass and an entry every second, for 27 s. Ids that are left young now share
  one pass a minute.
- A coordinator of three regions committed on its own unsynced copy, and crashed before the sync. Nothing had left it, but the simulator held
  later turns to that state. It now forgets such a state.

## An edit whose `after` waited behind a hole

An edit that the log has behind a hole may wait for the peers. Its node said `behind` to an edit that named it in `after`, and `unknown` to its repeat, so behind a cut that session could not go on.
The lattice already had a way for edits that only this replica cannot take: the later row names them, and is kept until they have come. These now go that way too.

## Three refills stalled (7006004)

With `--with log-holes,early-acceptance`, and `5418de60` applied to `b05f936a`. Three damaged replicas refilled from the leader, whose store was the only whole one, and stayed two lists short.
Their repairs had fetched those lists from a fourth, which had taken a retirement that the leader's hole had undone. A provisional list merges nothing from before its retirements,
and without those three the leader could not commit that entry again.

| Option | |
|---|---|
| Tick such a list off | The shard's progress would count edits that only the leader has |
| Let the leader take the fourth's commit | After an accepted loss, one index may be two entries |
| **The source fetches the list when an asker is a retirement ahead** | Chosen, since a fetch is always safe. Switched on only after the stall had begun, it made that seed clean |

## What is left

Seed 8113575 on `feea24e0` holds one item of a claim of three that had never been committed, and would have lost. Its leader's log had the entry, and holes had taken the ends of two more logs,
so a majority may have had it. The lost turn before it may have been a release, and the shopper may have been told `won`. That is [a limit](../../docs/faults.md#what-no-store-can-tell), for which the checker has no allowance.

Seed 8219973 ends alike, with two items of three held. The doubt is a limit, but that answer is a choice: a winner is owed all three items, and a loser none.
To hold none could give a free item a second winner, and to hold all could take one from its true holder. For the same reason it dropped the deadlines of all those items. [That choice was later reversed](five-seeds-with-holes.md).
