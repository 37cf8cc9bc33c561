# A few hundred unread puts took a list's memory

Status: fixed, but for spans that the replica lacks. No release had it.

## Who found it

A model that tested the core through HTTP.

## How it showed

Two sessions put short fields in turn without reading. Each put took about 70 KB, and the 862nd got `list_memory`.

## Cause

A put was bound to each [span](../own-edits-as-spans.md) with any row of its item, and a long item files each span in blocks under that field.

## Fix

A binding keeps a span only if that has a row which the edit can take, or for a decrease an increase. It must still keep each span that the replica lacks, as after a change of sides in a cut.

## Test

`tests/cases/ledger-07`, and `a_put_is_bound_to_none_of_its_sessions_puts_of_other_fields`.

## Cost

A put reads the item's rows in its session's spans.
