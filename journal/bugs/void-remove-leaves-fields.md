# A void remove leaves the fields that it had seen

**How it showed.** Seed 71164 of `rebound_edits`, the only failure in the first 110,000: `FIRST_SEED=71164 HISTORIES=1 cargo test -p trellis-lattice an_awaited_edit_that_is_repeated`. CI runs the first 10,000. The history has no erase and no fault.

**Cause.** A batch of `remove` and `set` is repeated under a token that has seen a later `set`, which names the batch in its `after`. That [voided](../await-after.md#an-awaited-id-is-never-bound-anew) the whole `remove`.
But the later `set` replaces only the quantity, so nothing took the fields that the `remove` had seen even under its first token. The oracle had the same rule. The check of what a session knew caught it.

**Fix.** A `remove` counts as one removal for each field, and is void only in a field where its batch leaves something that the later edit replaces.
Its own verdict is that of the quantity. Any other field that the batch leaves has a put with the same sight, and the `remove` spares that field if the put is void. So the stored mark is still one bit, and the format is as it was.

- A long tally files removals under one field or all. One that spares any goes into a list of its own, against which each new put is held. The list is empty unless a caller has made such a repeat.
- A void put must last as long as its `remove`. The two wait for the same edits, so they go in one collection. The two exceptions are a disputed sum and masking, and there each now keeps the other.

The old rule also failed the other way round: a later `put` that voided a batch of `remove` and `put` brought the old quantity back.

| Weighed | Set aside because |
|---|---|
| A void `remove` spares the quantity, and takes every field | A later `put` and the batch's `put` would take each other, and the field would vanish |
| It spares all that the later edit reaches | The mark would need a list of fields, since the later edit may be dropped first |

The price: the repeat now takes a later edit's field that its own batch does not put again, if its token has seen that. A lone `remove` or `unset` always did so, and it is what the request says.

**Tests.** `a_repeated_remove_spares_only_the_fields_in_which_it_is_replaced`, and the search `rebound_batches`, in which half the edits begin with a `remove`. The oracle's rule changed with the count's. The check of what a session knew did not.
