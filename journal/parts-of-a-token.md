# A library sends parts of tokens

## The problem

A token says what a node needs before it serves a session, and what the session's edits may take. A library could pass on only both together.
But a claim after `flush` must need all that an outbox holds, while a prepared `remove` may take only what the caller has looked at. `libraries-34` showed that.

## The options

All were settled by the histories that they get wrong. Only the last was built.

| Option | What goes wrong |
|---|---|
| The outbox has a session of its own | `flush` must hand its token over, which has seen other tabs' edits and lists |
| Two sets of tokens in a session | A brief claim carries the wider set, and its answer belongs in both. `session.token` can be only one of them. A rescue renews only one |
| A new field in requests | Nodes of the last release refuse it, and sealed edits and handed-over tokens would need it too |
| **A prefix on a token** | Tokens of format 4 take none, so the bugs remain until an upgrade is finalised |

The version byte makes a token's first letter, so the token itself says whether nodes understand a prefix. A prefix gives nothing that the sealed bytes do not hold, so it needs no seal.

An outbox gives its session `needs.` of all that it gets. A view adds `saw.` of its list, and each answered edit that the caller queued or viewed adds `made.`.
If another process had the answer and the store no longer keeps it, the session names that edit in `after`. The last two need nothing, so they neither restart a watch nor strand a rescued session again.

## Cost

A session with an outbox sends two or three tokens where it sent one. Its plain `remove` of something that it has not viewed takes a second request. Neither was timed.
