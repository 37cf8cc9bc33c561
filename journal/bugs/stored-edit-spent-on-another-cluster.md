# A stored edit was spent on another cluster

## The problem

An audit started a lone node of another cluster at dead west's address, while central and east were up.

- A new Python or TypeScript client took the first address that answered. An outbox did not store its cluster, so it read the node's `session_lost` as a restore,
  dropped its add's token, and sent it there. `flush` said true, and the real cluster never got the edit. A prepared edit without a token went the same way.
- A running client with one address moved at once, since one of one is "most of its addresses".
- Rust asked all addresses at the start, and judged by the old map's regions afterwards. But its stored edits named no cluster either, so they went to the rehearsal if only that answered.

## Options

| Option | Why not, or what it cures by itself |
|---|---|
| A new client asks all its addresses first | **Taken.** It cures the audit's first case, but not the one where the real nodes are out of reach. |
| Stored edits name their cluster | **Taken.** It cures that one. Edits that are not stored need the poll. |
| A stored edit sets its client's cluster | One stale text would turn a whole server's client to a cluster that is gone. |
| A client with one address never moves | Every client behind a balancer would need a restart after a real restore. |
| A successor needs over half as many regions | **Taken.** It cures the single address. Regions are fixed for a cluster's life, so this is one constant header of 20 bytes. |
| Compare the members' addresses | HTTP has no map for applications, and each queued edit would have to store one. A restore onto new machines behind the old balancer would not count. |
| A queued edit never follows a restore | Simplest, but every offline device would have to show its adds as failed. Now it does so only if the new cluster is much smaller. |
| An outbox never takes up a much smaller cluster | After a real restore onto one region of three, no device's outbox would work again. |

The poll costs a new client with several addresses one `GET /livez` at each, and its first call waits for most of them to answer, or for 0.7 s after the first. That was not timed.

## Found on the way

An add that followed a restore still named, in `after`, the item's edits that the old cluster had answered. The new one may lack those, and refuses their tokens, so by the code the add
could wait without end. An entry now names only those of its own cluster.

The first tests failed in their set-up. Two restarted nodes of three order nothing, as [documented](../../docs/faults.md#restarts-and-absences), so the test must not wait for that.
And an empty node under the live cluster's name could not always be founded by itself, so each cluster now has its own name.

## What no client can tell apart

- A new client that has stored nothing, and reaches only the rehearsal, takes that.
- At a new client's only address, a lone rehearsal looks like a restore onto one region. The outbox reports what it had queued, and sends later edits there.
- A rehearsal with over half as many regions, at most of a client's addresses, looks like a restore. Beside a cluster of one region, one node is that large.

The tests are in `clients/conformance/rehearsals.py`.
