# A watch of 1,000 lists ended them all with `too_large`

Status: fixed. It was found by a model testing the libraries.

## How it showed

Each session had made 20 concurrent adds before.

## Cause

All their tokens went into one request.

## Fix

They are split over as many requests as they need.

## Test

`apps-09`.

## Cost

Up to a dozen connections, until the watch is next opened.
