# An id had another fate for each request that named it

Status: fixed for edits made in format 5. Ids that format 4 has forgotten keep its watermarks.

## Who found it

Models that tested the libraries, the guards, the core and the record of requests.

## How it showed

None took a fault.

| Case in `tests/cases` | What happened |
|---|---|
| `record-02` | A repeat that gained a `writer` counted twice |
| `apps-15` | A remove did not wait for the prepared add that it named, which then counted |
| `apps-13` | A prepared edit waited for ever for a plain one, which got `id_expired` |
| `apps-14` | A writer's add that never counted got `id_expired`, since a later one had gone first |
| `guards-08` | A writer's repeat got `id_expired` after five minutes |
| `core-06` | Beyond 32,768 writers, all further ones shared one watermark |

## Cause

An id was held against the watermark of the writer in the request, also if that request only named it in `after`.

## Fix

[A list remembers its ids](../remembering-ids.md), and `Ids::recall` judges one with no look at the request. A writer's numbers may have 4,096 gaps, where they had 16.

## Test

Those cases, and `crates/lattice/tests/lattice/writers.rs`. `clocks-10` and `clocks-11` again demand that a skipped number counts.

## Cost

See [the design](../remembering-ids.md#cost).
