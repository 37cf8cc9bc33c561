# Outboxes

## The problem

A phone without signal lost its edits: each call failed at its deadline. `prepare` makes an edit safe to store, but leaves the queue, the view and the failures to each application.

## Choices

None was timed. They were settled by the histories that each option gets wrong.

**Showing an edit once.** A list does not say which ids it holds. If a watch ran while an edit was unanswered, that edit could be both in the list and applied on top of it.
- Ask the node which ids a list holds. That is a new operation, and forgotten ids have no answer.
- **Chosen:** the outbox either sends or watches. It takes a list only while every entry is answered, and that list replaces them all. Others' edits wait until the queue is empty.

**What a late edit takes.** The session's token moves with every read and claim, so it can cover what the user never saw. An entry keeps the token of the list under the view, and names its item's earlier entries in `after`.

**The store** has one atomic step on one key. With separate reads and writes, two tabs would draw two ids for one entry, and an add would count twice. A lock for the sending tab would stall the others when a browser froze it.
Now both may send, under the one stored id. The price is that each step rewrites the list.

**Ids** are drawn just after some node has answered, so they have the nodes' time. Each is later than the last, since a writer's watermark would otherwise expire a new id after the clock was set back. So none is ever drawn again.

## A wrong guess

`libraries-29` first demanded that an add whose answer was lost is acknowledged ten minutes later. But it had been bought and forgotten, so it got `id_expired`.
Under a writer with rising ids that nearly proves that it counted. It does not after 30 days, after a migration, or on a list with over 32,768 writers. So the outbox reports the edit, and does not call it done.
