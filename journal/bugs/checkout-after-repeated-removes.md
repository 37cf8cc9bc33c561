# A checkout after many repeated removes held its thread for minutes

## How it showed

Each of 2,000 removes of one item reached both sides of a cut, once with `only_seen`. After the heal a checkout of that item took 1 s,
reading the list from its disk 4 s, and collecting it 3 s. Twice the removes took four times as long, at every replica.

## Cause

A checkout leaves what a [late first copy](late-first-copy.md) hid from it. Every such copy was asked about every edit that was bought.

## Fix

Those copies are put together once for each checkout, and then answer for an edit in constant time (`Hidden` in `lattice/src/bag/late.rs`).
Only a sum, and a set that two writers sent under one id, are still compared with each.

## Test

`nor_is_a_checkout_after_thousands_of_repeated_removes` in `crates/lattice/tests/lattice/long.rs`.

## Cost

The three steps above take 55 ms together. No quantity or format changes. The work and the memory still grow with the product
of such removes and of the checkouts that are not yet collected, and that memory is not counted towards the list's share.
