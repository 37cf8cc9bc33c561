# When an edit leaves its session's order

## The problem

A node waits for each edit that `after` names. If that edit can never count, the later one is stuck, so the libraries strike its id.
They also did so after refusals that pass, and [changed what sealed edits meant](bugs/sealed-edit-lost-its-after.md).

## Choices

None was timed. They were settled by the histories that each option gets wrong.

| The earlier edit gets | Its id | Why |
|---|---|---|
| `invalid`, `id_reused`, `session_lost`, or is over 1 MiB | is struck | No node takes it at any time. |
| `stale_token` | is struck | Its caller must decide again, which makes it a later edit. |
| `token_too_old` | is struck | Otherwise the item would be blocked for 30 days. A copy that a cut-off node took is then not named. |
| `behind`, `unauthenticated` | stays | These pass by themselves. |
| `forbidden`, or `too_large` from a full list | stays, if it is sealed | Another process may send the text later. A plain call that is refused is never sent again. |

For `too_large` the other choice was to strike it for the sake of a plain `remove`. The add would then come back when its text is sent again. A wait is the lesser harm, and removing other items ends it.
A field that names an edit without making the node wait would serve both, and would need a change of the API. [That came later](await-after.md), for `stale_token` and `token_too_old`.

**The bound.** A limit on all of a session's unanswered edits would refuse importers that work today, so there is none. Only `after` has one. An increase leaves out earlier increases once it would pass that.

## Still open

A `remove` that is repeated from only a stored id and token, after a read, [takes what that read showed](sealed-edits-in-libraries.md#what-no-library-can-tell-apart).
A library could send it with the token that the session was opened with, and let `stale_token` refuse it. That would also refuse a server that opens a session, reads, and removes under an id from its own client, which is documented use.
It was not built. `libraries-19` shows the bug with `READ=id`.
