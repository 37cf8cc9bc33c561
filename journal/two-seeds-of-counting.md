# Seeds of 0a842926 that looked like miscounts

The simulator found them among [50,000](fifty-thousand-seeds.md).

## 8631925: a decrease took from an increase that it had no claim on

A device's add, number 1, was lost with its disk. Its decrease named that add. It then sent another amount under number 1, to a node that could not know the first, and the decrease took from that.

An edit is seen by its name, and the caller had reused one. The checker already held that such edits "may be taken for one another", but not for whoever had seen one. It does now.
`a_decrease_that_names_an_add_may_take_from_another_under_its_number_and_from_no_other` has the history, and still objects if the number differs.

## 8635635: a replaced set was bought

A set had two copies. A later one had seen it among too many others to name it, and was resent at the side of the other copy. That is [the full token](bugs/full-token-let-a-removed-add-be-bought.md).
`a_resent_set_puts_an_item_in_doubt` has the history.

## 8610738: a removed field showed

A session's token neither named its own put nor covered its dot, so its remove left the field. The trace does not show which step lost the name.
One that does so in format 4 is a join with a resend's answer, which takes every name for covered. `a_join_with_a_resends_answer_still_covers` shows that, and that [spans](own-edits-as-spans.md) end it.

## 8605949 and 8616372

In the first, two replicas each took another body under one number, and both counted, as acknowledged edits must. The checker objected to a repeat of one (`a_number_that_two_replicas_took`).
In the second, a session's own batch was sealed away from it (`a_sessions_own_batch_is_not_sealed`).

## 8620736: replicas did not converge

[Fixed since](bugs/old-row-brought-back-a-retired-edit.md). All five show the same list, but three have a dot in their version vectors that the other two have retired.

After rot at every replica, one held an old row and a logged edit that had since been retired. It was repaired from a peer that had lost its base, and so no longer knew which dots its own copy had retired.
The repaired replica took the old edit for an unagreed one, and merged it again. Replicas that had forgotten followed, and those that remembered did not. The list was empty everywhere, but such an edit could show again.

The place is `join_object` in `spread/fetch.rs`: it trusts the source's account of what is retired. A fix must not adopt a copy with retirements over own edits that the source cannot judge.
