# A checkout swallowed a decrease

Status: fixed from format 5 on.

## Who found it

A model testing the core through HTTP.

## How it showed

Ann added milk 5 behind a cut, and changed it by -2 at the majority. Bob checked out there. The receipt had no milk, and the next round 5. An acknowledged edit counted nowhere.

## The cause

A checkout spends every agreed row. The decrease was agreed, and idle only because its add had not come. The oracle had the same rule.

## The fix

What a waiting decrease has not taken from the receipt gets a row of its own, which the checkout leaves (`items/carry.rs`).

| Option | |
|---|---|
| Do not buy a decrease that awaits anything | One that also saw a bought add would count twice |
| Spare only idle ones | With milk 1 here and 5 away, a change by -3 loses 2 |
| **Carry the remainder** | Chosen |

## Tests

`core-02`, `tests/lattice/carried.rs`, and the checkouts of `tests/lattice/anything.rs`. `trellis check` now lets a decrease count after a checkout, if it may have seen an add which that lacked. It does not demand it.

## What it costs

A checkout looks at each decrease of the list. If it carries one, a replica that is behind must copy the list whole. An import leaves a carried row behind, as it does the checkout.
