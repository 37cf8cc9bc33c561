# The order of an item's edits

## The problem

A quantity is a replay that stops at zero, so a decrease must come after the adds that it saw, and before those that saw it. Each copy of an edit gets a *place*, and the lowest copy counts.
That is right once all copies have met. Before that, a replica can have a high copy of one edit and a low copy of the next.
[Four bugs](edits-that-carry-their-meaning.md#what-the-search-found) of this kind had each been mended with a case. Then [the audit](audits.md#on-the-new-lattice-and-claims) saw a claim win 21 where 22 were due.

The oracle restated the rule for places, so it agreed with every such bug. `tests/lattice/promises.rs` knows no places. It demands that an item shows what *some* order of its edits gives,
in which each follows the opposite kind that it has seen. With histories in which one session's copies go astray, the old rule failed 9 of the first 324 seeds.

The shortest with a resend fits the audit's report, whose own record is gone. A session adds, decreases and adds. A stray copy of the last add reaches the majority, with a low place.
The resent decrease is then raised above a higher copy of the first add. The resent last add is only a repeat, so it stays low, and the decrease takes it.

The cause was *raising*. A decrease floated up to the adds that it named, and could so pass a later add, which knew only its first place.

## The options

All were settled by the histories that they get wrong. Only the last was built.

| Option | What goes wrong |
|---|---|
| The place follows from the token alone | An add without a token goes below `change -5` on milk 1, and vanishes |
| The place is the id's time | The same, for a device with a slow clock |
| A decrease takes only from what it saw, as a maximum flow | Exact, but one more edit can change the whole flow |
| Later adds float up too | They pass the edits that saw them by dot, and name nothing |
| A resend recreates its first copy | An unanswered edit in `after` has no known place. And other readers still see a wrong order |
| **A row holds down the edits that it names** | See the limits |

Lowering is safe where raising was not. No edit goes below a place that one of its real copies has, so it stays after all that it saw, named or not.
It also agrees with "the lowest copy counts", so nothing moves when the missing copy arrives. `items/order.rs` has the rule.
It replaced floating, the resend's own rule for places, the freezing of places in a collection, and the one place that came from a wall clock.

An add names others only if its replica lacks some of its token, or it has an `after`. Other rows are as long as before.

## What else the test found

- A resend was a mere repeat if any copy was there, though that copy might know the session's add only by a dot that was out of reach. The decrease then took nothing.
  Such a resend now makes another copy, and a decrease counts if any of its copies saw a standing increase.
- The first form of that counted an edit twice: a collection that was under way dropped the old copy, and did not wait for the new. After a minute such a resend now gets `id_expired`, and the session stays stranded.
- Holding a name of the token down to *the row's place*, like one of `after`, would make rings of honest repeats under newer tokens. It is held to the token's clock.
- The long item's test for rings took a chain through such a fixed bound for a ring, and sent its edits to place zero.
- The first statement of the promise also ordered two adds. That failed at once, and no document says it: a third session's decrease may go between them either way.

## The token after a resend

Seed 7006427 `--with log-holes,total-loss` resent over eight edits, set an item, and still read one of its adds. Joining the answers had taken that add for covered by `saw`, which had only its first copy, and dropped its name.
The search had never looked at those answers. Once it demanded that they cover each new copy, its third seed failed. A resent name now has a role of its own, which yields only to a `saw` that has the new copy.

## Limits

- A token names 8 of its own edits and 24 others. Beyond that, order holds once the copies have met, or after a resend.
- A repeat under a newer token has seen what that token covers.
- If neither the replica nor the token has an edit of `after`, its place is unknown, and the new edit goes 2^24 higher. Should the unknown one lie higher still, it is lowered, and may then come before another's edit that only it had seen.
  That takes a refreshed token, and a second such jump elsewhere. No search has met it.

## A resent session was still told `session_unreachable`

The audit had excused this after any disk fault. Without the excuse, `lossy_disks` showed it five times, all at one node behind links that lost 30% of their packets, with no disk harmed yet.
The tokens needed no edit that the node lacked, only a *position* that it had not reached within two seconds. An election gives the same, in a story.
A majority has every decided position, so such a claim now waits for it, up to its deadline. The excuse is gone.
