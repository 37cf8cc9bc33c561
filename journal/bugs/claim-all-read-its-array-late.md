# TypeScript's `claimAll` claimed what its array held later

Status: fixed. It was found by a model using the libraries as an application would.

## How it showed

A claim of milk and eggs was told `won`, and held tea.

## Cause

The array was written out after an `await`.

## Fix

It is copied at the call.

## Test

`callers-13`.

## Cost

None.
