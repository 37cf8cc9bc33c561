# A double click acted on two different things

## Who found it

A model trying the example app in Chromium. The console had the same mistake.

## How it showed

A double click on Check out made two receipts, and the second bought an item that another shopper had just added. One on × removed two items. One on "I'll get it" claimed and released.

## Cause

The first click changes what is under the pointer within 250 ms. The second is a sound request of its own, for the next round, the next row or the opposite verb, so neither ids nor rounds help. A button was guarded only while its own request ran.

## Fix

One listener for the page drops a second click: one that the system counts as such, or one within 500 ms on the same button or at the same spot. Only + and − may repeat, and only on the same button.

A guard in each button cannot work, since the second click lands on another. Ignoring clicks on whatever has just moved would also drop single clicks whenever somebody else edits. The console has its own copy of the listener, since it has no build step and the example must stand alone.

## Test

"a double click … acts once", in `examples/basketline/test/shoppers.test.js` and `crates/node/console/test/console.test.js`. The earlier tests pressed only keys or one button at a time.

## Cost

Removing several rows in a row from one spot takes half a second for each.
