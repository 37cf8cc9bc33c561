# One node's fast clock made a library repeat an edit for too long

Status: fixed by [sealed edits and named clusters](../sealed-edits-in-libraries.md). The rest is as it stood before.

## How it showed

A test of the client libraries restarted west behind a cut, with a clock that was 150 s fast. A Python or TypeScript client added milk there, and ended in Unknown.
The cut healed, and the milk was bought. After 165 s another process settled the call at central, and the milk was on the list again.

## Cause

An id takes [the nodes' time](fast-device-resends-too-long.md), and those clients had heard only west. The other process had only the id by which to tell the call's age, and took it for 15 s.

## Fix

The error's token also says when the call was made by the device's own clock. A repeat goes by whichever time makes the call older, so it is enough that either clock was right.

## What is open

A process that has only the stored id has only west's time. Dating ids by the earlier of the two clocks was weighed and set aside: every edit under a stored id
would then look too old on a device whose clock is slow, which is far commoner.

To pay that price less often, a node was made to say in a header that it has not heard a majority's clocks, and the Python library then dated ids by the earlier clock.
The variant `stored` passed for Python. But a device that was 100 s slow, at a restarted node behind a cut whose clock was right, could no longer add under a right id,
nor settle its own add at another node seconds later. Both work without the change, and a cut-off replica must take edits, so it was not kept.

## Test

`tests/cases/libraries-10-one-fast-node-dates-the-id`. Its variant `stored` is expected to fail. The conformance suite's pattern for such a token now demands the time.

## Cost

The token of an Unknown grows by 14 characters. Earlier tokens are still read, but an earlier library cannot read a new one.
A call from a device whose clock is over 50 s slow can no longer be settled on another device: it ends in Unknown, with `id_expired`.
