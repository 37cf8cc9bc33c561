# The summed parts of a numbered batch counted again

Status: fixed. The merge follows the new rule for rows of format 5.

## Who found it

The lattice's search, once it drew sessions that seldom read.

## How it showed

A batch with a number added 9 milk and put a note. The adds were summed. A resend with `answered` made the milk 19, where 10 was due.

## Cause

The note's row still had the batch's id. So the resend made a second copy to complete its `after`, and the merge took that row as a sign that the whole batch stood.

## Fix

No copy is made of an edit that a collection has passed. A late copy is spent unless a row of the same part stands.

## Test

`the_summed_parts_of_a_batch_do_not_count_again_beside_one_that_stands` in `crates/lattice/tests/lattice/writers.rs`.

## Cost

None.
