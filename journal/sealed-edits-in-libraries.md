# Sealed edits in the libraries

## The problem

On `e3f7f27` an edit took what its replica had seen, so two copies of one edit could mean different things. The libraries made up for that.
They read before each `remove` and `set`, held a decrease in doubt for 3 s, stamped each copy with the time, numbered every edit under a writer,
kept a second token for "the last list shown", and would not send some calls under a stored id. Eight known issues were about that logic,
and each fix had added a rule in three languages.

## The rule

An edit's id, body, token and `after` fix its meaning. A library chooses them once. It changes the token (on `stale_token`) or the id
(on `id_expired`) only if it drew the id itself and no copy is in doubt. `prepare` gives the four as text, and the token of an Unknown carries the same text.

| Requests for one call (counted by the conformance suite) | `e3f7f27` | Now |
|---|---|---|
| `remove` or `set` of what the session has seen | 2 | 1 |
| The same, if the replica has more of that item | 2 | 2 |
| A decrease of what it has seen; of more | 1; 1 | 1; 2 |
| The first edit of a Python or TypeScript client | one more, for the time | no more |
| A decrease whose first copy is in doubt | takes 3 s | ends with the repeat's answer |

## Choices

None of these was timed. They were settled by the histories that each option gets wrong.

**The repeat of a session that has seen no list.** Its `remove` has an empty binding until `stale_token` refreshes it. If the first copy is in doubt, no refresh is allowed.
- Say `only_seen`, as other repeats do. The call is acknowledged and takes nothing, and `set 2` on milk 5 leaves 7. `libraries-04` forbids that.
- Read first, once for each session. That brings back the read and its fallbacks, and every call of the command line would pay it.
- **Chosen:** repeat without `only_seen`. A node that has the first copy says "done", and any other says `stale_token`, so the call ends in Unknown.
  This is a loss: such a call used to succeed. It takes a fault on the very first request of a session that has read nothing.

**Concurrent edits of one item.** Writers' numbers used to order them.
- Name calls in flight in `after`. A later call would then send a copy of an earlier one that may still be refreshed or redrawn, which puts a copy in doubt.
- Leave them concurrent. `remove(); add()` without an `await` can then lose the add, since the remove is refreshed over it.
- Send them one at a time. A thousand concurrent adds would take a thousand round trips.
- **Chosen:** a run of increases, or of decreases, leaves together. Any other edit waits for the run before it. `after` names only calls that have ended, and prepared edits.

**A prepared edit is one of its session's edits.** Otherwise `prepare(add 5)`, `prepare(set 3)` would leave 8. The price is that a later edit of the item may send it.

**The error's token after `stale_token` under a caller's id** is the old one. The first thought was to pass on the node's fresh token.
But the documented way to settle an Unknown is to repeat the call from its token, so every such loop would have refreshed under the caller's id.

**Resending keeps what it cannot resend.** The new answers' tokens replace the session's. That would drop edits that came with a resumed token, or that
the session's log of 256 had no room for, and a claim would miss them without a word. So the tokens for those stay in the session, as does the first answer of
an edit that gets `id_expired`. Such a session gets `session_unreachable` if those edits really are out of reach.

**Which cluster.** `256f2ee` shunned other clusters while any node of its own answered, and a forgotten node then [held clients back](bugs/client-wandered-into-another-cluster.md) after a restore.
A client now moves when one other id answers in most regions (over HTTP, at most addresses). A rehearsal is one of five, and so is a forgotten node.

## What no library can tell apart

1. Ann stores a token and an id, and removes the milk at a cut-off node. Bob adds milk. A new process opens her token, reads the list, and repeats the call under the id.
2. Ann stores a token and an id, and sends nothing. Bob adds milk. A new process opens her token, reads the list, and decides to remove the milk, under the id.

The new process and its node see the same in both. Bob's milk must stay in the first, and go in the second. The libraries went by the newer token, and [now say Unknown](bugs/replay-after-a-read-took-later-adds.md).
A caller who means the first stores what `prepare` gives, which `libraries-19` does with `READ=1`.

A browser may send a request twice unseen, so strictly a copy is always in doubt there. It never redraws an id, since that could count twice.
It does refresh, since the edit keeps its id, and both of its tokens are from before the call returned.
