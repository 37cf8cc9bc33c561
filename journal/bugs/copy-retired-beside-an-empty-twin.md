# A folder gave up its votes for an empty twin that it could not see

Status: fixed

## How it showed

A node's folder ran on a machine whose name resolves to itself, while an empty disk ran under its number and could not
rejoin. The neighbours showed it the twin, and it retired at once. That left its shards one replica with a vote out of three.

## Cause

A folder [keeps its number until its twin has settled](moved-folders-gave-up-their-seats.md), but only a twin that
answered at the map's address was asked. Silence there passed for consent.

## Fix

The folder now waits until it has heard that the twin has settled: at the map's address, at the address that it last ran
at, or from a neighbour that looks on its behalf.

## Test

`a_folder_keeps_its_number_until_a_twin_that_only_its_neighbours_can_see_has_settled`.

## Cost

If that twin stops for good first, the folder waits until it is started again, as its log says. Inquiries have one more plea.
