# `SqliteStore` followed the working folder

Status: fixed. It was found by a model using the libraries as an application would.

## How it showed

After `chdir`, a pending edit left the view, and `flush` succeeded.

## Cause

A relative path was opened anew for each step.

## Fix

The path is made absolute at once. `:memory:`, which lost every edit in the same way, is refused.

## Test

`callers-12`.

## Cost

None.
