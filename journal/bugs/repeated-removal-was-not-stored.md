# A repeated removal was acknowledged by a replica that did not store it

Status: fixed. It was found by reading, and its rest was listed as a loss by a model that went through the known issues.

## How it showed

By reading, beside [seed 8208800](../fifty-thousand-seeds.md#what-two-earlier-runs-found). A session removes milk at west, and sends that edit again to east, with the token of west's answer.
East lacks the first copy, but the token names the edit, so east said "done" and stored nothing. If west's disk was then lost, so was an edit that east had acknowledged.
The libraries repeat an edit with its first token, which is not affected.

## Cause

A removal takes what its token has seen. The newer token may have seen later adds, and a copy that was bound to it would take those.

## Fix

A token counts how many of its session's last edits came after the last that it saw of anyone else's (`undisturbed` in `lattice/src/token`), in three spare bits.
If the repeat is among those, and no later one is of its item, the token means what the first one did, and the replica stores a copy.
A named edit whose id has expired now gets `id_expired` from a replica that lacks some of the session's edits, where it got "done".

## What no store can tell

Ann removes milk at west, Bob adds milk at east, and Ann reads both at west. Or Bob adds it first, Ann reads, removes it, and reads again. East is cut off from west's edits, and gets the same repeat with the same token.
It must take Bob's milk in the second history, and must not in the first. To refuse would tell Ann that an edit failed which she has seen succeed.
At first east still said "done" on the strength of the first answer, which broke the promise that an answer means a copy on that disk. It now tries for up to a second to get the first copy, and otherwise says `unknown`, which is true in both histories. Without that wait, a repeat that overtook its first copy failed in a healthy cluster. To tell the two apart, a token would need a version vector for each edit.

The first version also stored a batch that decreases an item and then adds to it. The oracle objected: the newer token covers the batch's own add, so the decrease began to count. Such a batch gets `unknown` too.

## Test

`a_removal_that_its_token_names_is_stored_again_or_not_acknowledged` in `crates/lattice/tests/lattice/stories.rs`.
The lattice's test world demands that whoever answers an edit has it, and `trellis check` has lost its allowance for such repeats.

## Cost

Such a repeat is not answered behind a cut. The libraries repeat an edit with its first token, and never meet it.
