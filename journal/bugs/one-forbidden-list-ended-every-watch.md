# One forbidden list ended the watches of all others

Status: fixed. It was found by a model testing the libraries.

## How it showed

A renewed credential lacked one of two lists.

## Cause

The node refuses the whole request, and the library told that to every list.

## Fix

It ends only the list that the refusal names, and asks again for the rest.

## Test

`apps-22`.

## Cost

One more request for each such list.
