# Refused checkouts used up a household's growth for the day

A model testing the core found it. A client retried one checkout of a list of 200 KB through a cut. After 330 tries the node refused the household's edits, though nothing had been stored.

Every attempt was charged a whole receipt. A round of a list has one receipt at most, so that is now paid for once, among the household's latest 32. So is an outcome whose id lies ahead.

A refund on refusal was rejected: an attempt that ends in `unknown` can be neither refunded nor charged again at its repeat, and a repeat that wins looks like the first.

`core-09` shows it. The tests of growth had no retries.
