# A prepared edit did not come after a call that was under way

Status: fixed. It was found by a model using the libraries as an application would.

## How it showed

`add 5` was on its way when `set 2` was prepared. The list ended with 7.

## Cause

An edit entered the log only when its call ended, and `prepare` cannot wait.

## Fix

`prepare` names such calls. A named call keeps its id. If it fails, it ends in Unknown and stays in the log, since the prepared edit may yet send it. To refuse the `prepare` would have been simpler, but it would depend on timing.

## Test

`callers-02`.

## Cost

Such a call is Unknown where it was Refused. The Rust client keeps one more copy of each edit while it is under way.
