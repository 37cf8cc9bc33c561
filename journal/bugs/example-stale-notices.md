# Notices outlived what they told of

## Who found it

A model trying the example app in Chromium.

## How it showed

"Bob is already getting it" stayed after his release, and "cut off" after the heal.

## Cause

A notice was a text, which only the next action replaced.

## Fix

A notice says what ends it: a state of the list, or an ordered read that succeeds.

## Test

The first two tests of `examples/basketline/test/shoppers.test.js` wait for the notices to go.

## Cost

While it says "cut off" or "need a connection", a page tries an ordered read every two seconds.
