# Errors on the way from the log to a list were swallowed, or stopped the node

Found by a model that reviewed the code. Each needs another defect to fire, so none has shown on a real node.

| Where | It did | It does |
|---|---|---|
| An entry that cannot be decoded | Passed for Raft's empty one. If it was a withdrawal, a later `Settle` ran the operation at this replica alone | Its turn, and every tentative turn that it may have withdrawn, is fetched from a peer |
| A delta that the list refuses | The claim ran without its session's edits | In format 5 the entry's operations do not run. The list is compared with every peer |
| A step that the list refuses | Nothing noticed | It is counted |
| A list's row that cannot be decoded | Stopped the node, again at every start | Counts as lost, and is repaired or reported |

The first three count in `entries_refused`, which fails any seed and has an alert.

**Tests.** `an_entry_that_cannot_be_read_lets_no_settlement_run_what_it_may_have_withdrawn`, `an_operation_does_not_run_without_edits_that_its_object_has_refused`, and `a_row_that_cannot_be_decoded_counts_as_lost_and_stops_nothing`.

**Left.** The few numbers at the front of a list's row still stop the node if a scan cannot decode them. [An outcome's row no longer does](unreadable-outcome-stopped-the-node.md). The bytes of an undecodable list are overwritten once it is repaired or edited.

**Cost.** None while no error occurs.
