# Waiting claims each copied a list that had grown meanwhile

## How it showed

One household sent 4,000 claims on a list of one item, and added 5 MB to it through other regions while they waited. A node took 1.5 GiB in 3 s.

## Cause

Memory for an answer is set aside by the list's size when the request comes. The replica then wrote a copy of the list for each claim,
at whatever size it had, before the node could refuse any. A leader did the same for the verdicts that it sends to lagging askers.

## Fix

A request remembers how long its list was. Copies of over twice that, and over 8 KiB, share 4 MiB a second on each worker, and each list
may have one more (`replica/src/object/grown_views.rs`). Beyond that a claim gets `unknown`, and its repeat gets room and the recorded outcome.
A read waits, an ordered read gets `overloaded`, and a verdict leaves without the list.

## Test

`tests/cases/security-02-claims-copy-a-growing-list`, and the unit test beside the rule.

## Cost

If a list of megabytes more than doubles while several claims wait on it, all but the first must be sent again.
