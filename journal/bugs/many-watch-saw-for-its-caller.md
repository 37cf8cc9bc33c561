# Python's watch of many lists let a session see what its caller had not got

Status: fixed. It was found by a model testing the libraries.

## How it showed

A prepared `remove` took an add that the application had not yet been given.

## Cause

Each list's watch ran ahead in a task, and took the token into its session there.

## Fix

The token is taken when the list is handed over, as in the other libraries.

## Test

`apps-12`.

## Cost

None.
