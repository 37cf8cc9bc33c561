# The sender of a text saw all that its preparer had seen

Status: fixed from format 5 on, for lists. It was found by `libraries-31` in CI, and by a model testing the libraries.

## How it showed

An acknowledged add was missing at the end of `libraries-31:SEED=1`, in 1 run of 40 with TypeScript. The stores' versions showed that it went with the device's prepared removal.
Just before, the device had sent a text that a tab had prepared, and the tab had been shown the add. The device's own read had failed, which is rare and else hides the bug.

## Cause

An answer's token derives from the edit's token, and the sender took it whole. A rescue also took the preparer's earlier edits for the sender's own, and let go of them though it could not send them again.

## Fix

Of the answer to an edit that another session has sealed, a session takes only [the parts](../parts-of-a-token.md) `needs.` and `made.`. A rescue keeps what the edit's token needs.

## Test

`devices-19` and `devices-06`.

## Cost

Two tokens for each such answer. The sender stays stranded while the preparer's edits are out of reach, or if it has sent texts with over 64 different tokens since its last ordered operation.
