# A slow reader of a watch fell ever further behind

Status: fixed. It was found by a model testing the libraries.

## How it showed

Ten seconds after milk reached 200, it showed 42.

## Cause

A node folds states only once the connection is full, and the libraries handed over each in turn.

## Fix

They read a stream as it comes, and keep only the latest state.

## Test

`apps-07`.

## Cost

A watch that nobody reads still downloads each state.
