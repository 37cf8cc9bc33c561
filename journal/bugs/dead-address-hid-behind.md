# A dead address kept an outbox from sending what a node lacked

Status: fixed. It was found by a model testing the libraries.

## How it showed

After a restart the queue jammed, with `no_replica` as its problem.

## Cause

The outbox sent earlier edits only if the last attempt had got `behind`, and the dead address was tried last.

## Fix

A queued edit's call reports `behind` if any attempt got that, and none a final refusal.

## Test

`users-05`.

## Cost

None.
