# A stranded session's resends got `token_too_old`

Status: fixed. No release had it.

## Who found it

The checker, in a run of `scenarios/hot-list.toml`.

## How it showed

During a cut, 622 answers broke a promise. Those that were read were resent removes of items with one add.

## Cause

Their tokens had dropped spans, and the replica lacked those dots. So it could not tell whether the item had an edit among them.

## Fix

A resend is not held to that. The replica that took its first copy has already found no such edit.
At first an answer could drop one more span than its request had, which the resend then missed. A model that tried to break the fix found that (`tests/cases/afterfix-42`). Spans are now dropped when a request comes.

## Test

`a_resend_is_not_refused_for_what_its_token_had_no_room_for`.

## Cost

None known.
