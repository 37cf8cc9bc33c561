# Two seeds of 0a842926 that looked like miscounts

The simulator found both, among [50,000](fifty-thousand-seeds.md).

## 8631925: a decrease took from an increase that it had no claim on

A device's add, number 1, was lost with its disk. Its decrease named that add. It then sent another amount under number 1, to a node that could not know the first, and the decrease took from that.

An edit is seen by its name, and the caller had reused one. The checker already held that such edits "may be taken for one another", but not for whoever had seen one. It does now.
`a_decrease_that_names_an_add_may_take_from_another_under_its_number_and_from_no_other` has the history, and still objects if the number differs.

## 8620736: replicas did not converge

Open. All five show the same list, but three have a dot in their version vectors that the other two have retired.

After rot at every replica, one held an old row and a logged edit that had since been retired. It was repaired from a peer that had lost its base, and so no longer knew which dots its own copy had retired.
The repaired replica took the old edit for an unagreed one, and merged it again. Replicas that had forgotten followed, and those that remembered did not. The list was empty everywhere, but such an edit could show again.

The place is `join_object` in `spread/fetch.rs`: it trusts the source's account of what is retired. A fix must not adopt a copy with retirements over own edits that the source cannot judge.
