# A new client took a lone rehearsal if its own cluster was slow for a second

Status: fixed for rehearsals of one region. It was found while looking for the cause of a flaky test.

## How it showed

With the two real nodes paused for 1 s, an add was acknowledged by the rehearsal. A TypeScript test of rehearsals had failed once on a busy machine, and its output was not kept.
This would explain that, but 96 more runs under load did not fail, so it is not certain.

## Cause

The other addresses had 0.7 s to outvote the first that answered.

## Fix

Against a cluster of one region they have 3 s. A real cluster that is silent for longer still loses.

## Test

`test_neither_a_new_client_nor_one_with_a_single_address_moves_to_a_rehearsal` in the conformance suite.

## Cost

The first call to a real cluster of one region waits 3 s if most of its addresses are silent.
