# With a slow clock, a cut-off page said "You have it" for too long

Status: fixed. It was left open by [an earlier fix](example-two-holders.md).

## How it showed

The page was loaded without a signal, so no node corrected its clock.

## Cause

It compared the claim's end, by the nodes' clocks, with its own.

## Fix

The page stores when each claim that it wins ends by its own clock, counted from before the request.

## Test

"a shopper with a slow clock and no signal is not told that he has what another has won since".

## Cost

A claim that another device made is still judged by this one's clock.
