# The token of `stale_token` was itself called too old

The check of a hot list's history found it, on a busy machine.

**How it showed.** A `remove` got `stale_token`. It went again 3 ms later, with that error's token and `only_seen`, and got `token_too_old`, though its item had only a few edits.

**Cause.** The session had 32 items from `brief` claims, which is all that a token keeps. The fresh token sees of its item all that the replica has, and all that is blurred. To make room for that item it dropped another, which blurred more. The replica lagged and lacked those edits, so it could not tell whether they mattered.

**Fix.** If that happens, the item sees what has just been blurred too (`Token::refresh`).

**Test.** `a_fresh_token_has_seen_of_its_item_what_it_blurred_to_make_room`.
