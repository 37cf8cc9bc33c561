# `too_large` where there was room

Status: fixed.

## Who found it

Models that tested the merges and the core.

## How it showed, and why

| Case | What happened | Cause |
|---|---|---|
| `merges-06` | A list with names of 256 bytes was refused a text at 3.3 MiB of 16 | A view repeats an item's name with each field. The size counted it once for each 64 bytes of text |
| `core-08` | A claim under the token of the checkout that emptied the list was refused for the old claims | A replica judged the room before it had a majority or the session's state |

## The fix

A list keeps in memory how many fields each item with a long name has, so nothing stored changes. A claim's room is judged once the replica covers its session.

## Tests

Those two cases, `an_items_long_name_counts_once_for_each_field_and_not_for_its_text`, and the test in `claims/obstacles.rs`.

## What it costs

About 320 bytes of memory for each item that has fields and a name of 64 bytes or more.
