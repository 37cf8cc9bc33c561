# A claim ran again after a repair and a crash

## How it showed

A node was down while a claim's outcome expired, and came back with a hole where that outcome had been. It repaired the hole, and
crashed again. At its next start another region was down. The claim was sent there again under its id, and ran a second time.

## Cause

The peers had dropped the outcome, so the node [took over what they had forgotten](no-claims-after-wrong-clocks.md) and closed
the hole. The closing was on its disk at once, but the forgotten ids only with the next checkpoint. After the crash it had neither
the outcome nor a reason to miss it. The clocks would have refused the id, but they count only once every region's has been heard.

## Fix

A hole among the outcomes is closed only after a checkpoint that began when the search had ended (`repair/outcomes.rs`).

## Test

`a_claim_does_not_run_again_at_a_node_that_crashed_just_after_it_repaired_its_outcomes` in `crates/sim/tests/bugs/ids.rs`.

## Cost

Such a repair takes one more checkpoint of its shard, which may wait half a second to begin. Not measured. No format changed.
