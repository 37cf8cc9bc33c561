# A repeat counted twice after a very long cut

Status: fixed for edits made in format 5.

## Who found it

It was in the documents as a limit. A model that listed the known bugs held it against the promise that cuts cost no right answer.

## How it showed

An add reached both sides of a cut. The majority bought it, passed `remember_mib`, and collected without the absent replica. That replica's copy then came back as a new add.

## Cause

A watermark could refuse a request, but it could not tell at a merge whether a copy's edit had been taken.

## Fix

While a cut leaves a replica out, a collection keeps [every id whole](../remembering-ids.md), with no bound. A copy whose id is there, and has no standing row, is stored as spent.

## Test

`a_copy_at_a_replica_that_was_left_out_does_not_count_again` in `crates/lattice/tests/lattice/writers.rs`.

## Cost

`remember_mib` no longer caps what is kept. Past it, each edit still takes about 11 bytes of disk and 24 of a cached list's memory, until the replica returns or is declared destroyed.
