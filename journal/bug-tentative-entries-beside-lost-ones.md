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

## Two seeds that the new byte drew

- A device's clock was 25 s ahead, so after its last edit the list got a pass and an entry every second, for 27 s. Ids that are left young now share
  one pass a minute.
- A coordinator of three regions committed on its own unsynced copy, and crashed before the sync. Nothing had left it, but the simulator held
  later turns to that state. It now forgets such a state.

## What is left

- **An entry that was never committed is still restored.** Its id then gets `id_expired`, which the simulator rightly does not expect of a healed
  cluster: 1 seed of 2,000 with these features. To drop it, a majority must show that it never had the entry. None can today, because
  `Record::Reached` also counts the links that a replica has pooled from its peers. Each seat would have to store how far its own log came.
  `known_issue_a_stranded_claim_that_was_never_committed_gets_no_outcome` shows it.
- An edit that the log has behind a hole may wait for the peers. Meanwhile its node says `behind` to an edit that names it in `after` (seed 7002082 `--with log-holes,backups`, with `5418de60` applied to `b05f936a`).
  To take that one, the lattice would have to place it after an edit that it has not merged.
- Seed 7006004 `--with log-holes,early-acceptance` on the same code ends in a stop. Three replicas have holes in their logs and stores, and refill from the leader, whose store is the only whole one.
  Their copies stall, two lists short, and without them the leader commits nothing. No entry is undecided. It is not traced further, and has no story.
- Not shown by any story: a row goes unheard if its replica is damaged elsewhere, is in reach, and gives no whole answer for 3 s.
  Its repair may need the term to open, so to wait for it could stop the shard for ever.
