# Six failing seeds, traced

All replay on `0a842926` with `--seed N --messages`. None has a fix. The simulator [now allows the first four](bugs/lost-claim-ran-again.md).
Their stories are `a_claim_behind_a_lost_entry_of_its_own_list_is_kept`, `limit_an_edit_that_outlasts_its_disk_on_the_wire_…` and `a_checkout_does_not_run_again_once_its_outcome_is_given_up`.

| Seeds | Complaint | What happened |
|---|---|---|
| 91042904, 91043258, 8616941, 8633866 | A healed cluster said `id_expired` of an id | The logs lost a turn of a counter, and the operator accepted that. An operation that no client had an answer to lay behind that turn, in a log, and no store had its outcome. It may have been answered, on a state that is lost, so any outcome would be a guess. The simulator demands one all the same |
| 91001045 | A session was called lost, though a replica has its edits | A node sent an edit, crashed and was put back to a snapshot. A bad link held the frame for a second. It reached a peer 27 ms after that peer had said that it lacked the edit, and 17 ms before the answer left. That is the edit on the wire of [the fault model](../docs/faults.md#what-no-store-can-tell) |
| 91037083 | A replica lacks an outcome | One store had lost two outcomes of a list, no peer supplied them in 22 s, and the operator gave them up. The simulator demands every outcome all the same. Whether a log still had their entries was not established |
