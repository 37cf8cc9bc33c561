# One household's long answers made others' edits `unknown`

A model testing the guards found it. Thirty devices read a list of 1 MB through a node that lacks it, and other households' adds at that node ended in `unknown`.

Answers to passed-on requests went on the live lane, which holds 8 MiB for everybody and drops the rest. Nothing looked at whether a frame was dropped.

An answer of over 16 KiB now leaves only while that lane is at most a quarter full. Until then it waits at the node that wrote it, charged to its household, and households take turns.
One whose answers fill its share gets `overloaded` for more. Refusing at once in place of waiting would have been shorter, but a claim that has run can only be refused with `unknown`.

`guards-06` shows it. It may also explain the audit's untraced `unknown` for passed-on requests, but that is not shown.
