# A batch of lookups loaded every receipt at once

## How it showed

A household looked up 60 receipts of 9 MB in one batch. All were read and kept, though nearly all were then refused, and the node outgrew its budget.

## Cause

Nobody knows an outcome's size when the request is admitted, and nothing bounded the searches of the store.

## Fix

A search asks the store how much it would read, and stops short of 64 KiB. A longer one is made again when its worker has under 4 MiB of such
reads under way, and its result is kept for 20 ms rather than 5 s (`replica/src/object/long_reads.rs`). Repeats of a checkout take the same way.

## Test

`tests/cases/security-08-lookups-load-every-receipt`.

## Cost

Each search of the store looks at its cached directories twice. Receipts of over 4 MiB are read one at a time on each worker. Not measured.
