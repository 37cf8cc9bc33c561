# The checker did not know that a lagging replica refuses a blurred token

Status: the checker is fixed, and so are two needless refusals beside it. Found by `a_hot_list_is_decided_rightly_while_its_leaders_fail` in CI.

**How it showed.** "`stale_token`, but the token covers all that could change the result", for a session's `remove` of an item that only it had added.

**What happened.** The second of its two tokens was a `shown.` one. It decodes to a *blurred* vector: the token has seen some of the item's edits under that vector, and cannot tell which.
With six cuts of the leader in one run, it came back in two runs of six, both times like this:

1. The session adds its item at south, and sends a `brief` claim there. South is cut off, and says `unknown`.
2. The majority has taken the claim, and answers its repeat from the record. That node does not know what the step saw, so it [blurs the item](repeat-saw-more-than-it-showed.md).
3. The `remove` goes to south, which lacks edits under that vector, and says `stale_token`. The library sends it again with the fresh token, and south takes it 3 ms later.

**Why the store is right.** South cannot know that those edits are of other items. If one were an add of this item, the claim may or may not have counted it, and so neither taking nor leaving it would be safe.
The manual says both that such a token [cannot tell](../../docs/api.md#what-a-session-has-seen), and that [a replica refuses](../../docs/writing-a-client.md#sending-only-a-part-of-a-token) which lacks others' edits that the token needs and has not seen.
The checker knew neither, and looked only for an unseen increase of the same item.

**The checker's rule now** (`crates/check/src/list/staleness.rs`). `stale_token` and `token_too_old` are also justified if all of this holds:

- The token may be blurred. Since its last list it has taken in a `brief` claim behind `shown.`, or such claims of over 32 items. Unless tokens were joined, the claims of the last 32 are not blurred.
- Some edit was sent before that claim's answer, and the token has not surely seen it.
- That edit is of an item which both the claim and the refused edit are about. Or the refusing replica may lack it: another replica answered the claim, and this one had not acknowledged the edit's only copy.
- For `token_too_old`, the refused edit takes from an item of that claim.

The other ways to a blurred token, such as 256 interrupted runs of a session's edits, justify nothing new. No run has needed that.

**The needless refusal.** Holding the store to that rule showed that it also refused if the replica lacked only the session's own edits. The token's spans name those, so nothing is in doubt.
It now takes such a removal (`check_blur` in `crates/lattice/src/items/unread.rs`).

**The needless refusal of another item.** A token had one filter of 64 bits for the items of its own edits and for those that are blurred. So an `only_seen` removal of an item that was not blurred could get `token_too_old`,
if the session had edited it, or it shared a bit with such an item. It had to have unseen edits under the vector, or the replica had to lack some. The checker reports both.
By reading, `hot-list` could meet the second, though no run did: a removal whose token is already blurred must end in doubt at one replica, and be repeated at another that lags.

| Option | |
|---|---|
| A second filter of 64 bits, for the blurred items alone | Not built. With one item blurred it errs for one other in 64, and with 40 for nearly half. The test would only fail less often |
| A vector for each blurred item | Not built. That is what a token has for its last 32 items, and has no room for |
| **A list of the blurred items, at four bytes each** | Chosen (`crates/lattice/src/token/blur.rs`). It errs for one item in 16 million when it is full |

The list is new in format 6, and only the token of a `brief` answer begins one. So no other token's bytes have changed.

**What stays.** The list has room for 256 items. A session that makes `brief` claims of over 288 items without a read is back to the one filter, and so is one whose own edits were interrupted over 256 times.
A member of `hot-list` makes under 100 claims in the whole test. All listed items share one vector, so a removal of one may be refused for an edit that came after its own claim.

**Tests.** `a_blurred_token_is_refused_only_for_an_edit_of_its_item_or_one_that_the_replica_may_lack` for the checker, and `a_blurred_token_is_refused_where_others_edits_are_lacking_but_not_for_its_own` for the store.
`a_token_that_is_blurred_for_one_item_is_taken_for_another` and `tests/cases/quorum-12` show the other item.
To provoke the history, give `trellis bench scenarios/hot-list.toml` the test's settings, and `faults` that cut `$leader` off for 9 s of every 15.
