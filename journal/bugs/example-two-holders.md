# Two shoppers both read "You have it"

## Who found it

A model trying the example app in Chromium.

## How it showed

Ann claimed for ten seconds, and her node was killed. The claim ended, and Bob won the item. Both pages said "You have it".

## Cause

The page trusted its last list, and used the claim's end only for a small remark. The console did not use it at all.

## Fix

From a second before the end, the example says "You had it". The console says that the holder's time is up.

## Test

"a shopper with a slow clock and no signal is not told that he has what another has won since", and the console's "a claim whose time is up behind a cut is not shown as held".

## Cost

It goes by the device's clock, which the library corrects only if it is over five seconds off, and only once a node has answered.
