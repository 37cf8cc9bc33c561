# A seat that passed twice counted as an empty disk

The simulator found it: seed 92003583 on `93e9cec9`, and about one in 5,000.

**How it showed.** A seat passed from A to B while A was down. B died before it had A's log, and the seat passed back. Two other regions restarted meanwhile.
The shard then [waited for `vouch`](../waiting-beside-one-harmed-disk.md), though no disk was harmed.

**Cause.** An heir asked only its last tenant, and B's log never was the seat's. An emptied B would have said the same.

**Fix.** In format 5 the heir goes back from tenant to tenant until one had the log, and takes the best of their logs (`life/earlier_tenants.rs`).
Each must still have the files on which it was given the seat, and a note that it stored when it was named successor. Any sign of harm drops that note.
No peer may know of a later life of that tenancy than its disk does. The heir then no longer counts as harmed, and nothing else changes: it still rejoins by its peers' answers.

| Not built | Why |
|---|---|
| Believe A's log if no replica knows that B ever counted | B may have counted by A's promises alone, decided a claim with two disks that were then put back, and been emptied |
| Keep the chain of moves in the map | Each disk would still have to store that it is unharmed. The note does both |

**Tests.** `sound_disks_order_though_a_seat_has_passed_twice_beside_two_restarts`, and `a_seat_that_has_passed_twice_waits_for_words_if_either_tenants_disk_shows_harm`.
The `harm` model counted such a move as a fault, which hid the bug. It no longer does, and `ask-no-earlier-tenant` is the old rule.

**Cost.** Two small records for each move, and two kinds of message. The wait remains in format 4, if an earlier tenant is away, and if one node is named over eight times while no tenant settles.
