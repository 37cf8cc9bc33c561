# After a change of leader, a claim could carry thousands of edits

Status: fixed

## How it showed

`a_long_past_adds_nothing_to_a_claim_or_to_the_disk` failed in 2 runs of 27. The first claim on a list that had just been churned
sent 25 to 44 KB to each region, where 4 KB are allowed.

## Cause

A leader agrees on a list's edits once a few dozen have gathered. It looked only when an edit arrived. The churn comes just as a restarted region
takes back the lead of its shards. If that one had merged the last edit before it led, nothing made it look, and the next claim carried all that was left.

## Fix

A new leader already goes through its lists with much garbage, to collect them. It now looks at their unagreed edits too, whether or not anything can be collected yet (`order/tidy.rs`).

## Test

`a_new_leader_agrees_on_the_churn_that_the_last_one_left`, in `crates/sim/tests/bugs/ordering.rs`.

## Cost

A leader may load such lists from its store a minute earlier than it would have. Not measured.
