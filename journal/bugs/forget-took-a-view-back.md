# `forget` took a shared view back before an erase

Status: fixed. It was found by a model testing the libraries.

**How it showed.** A tab at a cut-off node called `forget`. Its outbox stored that node's old list, and every tab showed the erased items again.

**Cause.** The outbox's watch covered the store's tokens only through the session, which had dropped them.

**Fix.** After `forget`, the outbox keeps what the store needs, adds it to its own watch, and leaves it in the store beside new answers. It lets go once a list covers it, or a node says that it is lost.

A model attacking the fix found that each queued edit then stranded the sessions again, since the view that now stays has the old token. So such an edit is sent with only what that token has seen, and no tab takes from the store what it has forgotten.

**Test.** `devices-18` and `refix-04`.

**Cost.** `forget` frees the session's calls, but not the view, which waits for a node that has its list. Tokens of format 4 have no parts, so there each queued edit needs another `forget`.

**Afterwards.** Only a list cleared answered entries, so such an outbox filled up after 1,000 edits (`refix-10`). Before this fix, `forget` freed it. The fix stayed, since erased items in a view are worse than a refusal.
An idle outbox now folds each hundred answered entries into its stored list, and has a node join that list's token with the `made.` parts of their answers. Later removals then take just what the view shows (`libraries-44`).
For that the store keeps every entry's answer, where it kept 16. Taking them from the session would have failed for a phone whose process is restarted every few edits.
An entry whose result only a node can tell is not folded, nor are the later ones of its items. So 1,000 edits of such an item still fill the outbox.
