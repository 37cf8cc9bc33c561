# The simulator missed a turn, and blamed a sound token

Status: fixed, in the simulator. The store was right.

## How it showed

Found by seed 5043169 of `c538134`, one of 50,000: "a token went back", on a node alone.

## Cause

A token may leave out an origin whose edits were agreed and then retired. The simulator learns what was agreed by looking at each object after each step of its node.
This node woke from a pause, and in one step took turn 7, which agreed on the edits, and turn 8, which retired them. So the simulator never saw them agreed.

## Fix

A node alone agrees on all that it has merged at each turn. So if it has taken two turns in one life since the last look, what it had merged at that look counts as agreed. Nothing changes for several nodes.

Seed 8344819 slipped past that with a restart between the two turns. So the simulator now reads what was agreed from the entry that retires it, as that goes to the node's log.

## Test

The seed is clean with this change alone. Some 270 written stories did not hit that step, so there is none.

## Cost

None.
