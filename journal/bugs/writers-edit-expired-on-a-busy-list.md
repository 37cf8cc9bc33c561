# A writer's edit expired within minutes on a busy list

Status: fixed up to a million later edits. No release had it.

## Who found it

A model that tested [the lists of ids](../remembering-ids.md).

## How it showed

An offline phone drew its ids while others made 30,000 edits. Ten minutes later all its edits got `id_expired`.

## Cause

A list kept only 16,384 ids without a writer, and refused every id from the time of the others. Beyond 65,536 ids with a writer it did the same.

## Fix

It keeps 1,048,576 and 262,144. A whole id that is crowded out is cut down to 16 bits, so it no longer shuts out its neighbours. `trellis check` has lost its allowance for both bounds.
That moves the bound, and does not remove it. [The limit](../remembering-ids.md#the-limit) says why.

## Test

`tests/cases/edits-34`, and `a_writers_edit_from_a_busy_time_is_taken_and_no_repeat_is`. `a_writers_edit_behind_a_million_others_is_refused_and_never_acknowledged` shows the rest.
That rest is an explicit refusal, and memory for ids must have a bound, so it is [stated as a limit](../../docs/limits.md#how-long-a-writers-edit-can-wait). The conformance suite holds each library to reporting it.

## Cost

See [the design](../remembering-ids.md#cost).
