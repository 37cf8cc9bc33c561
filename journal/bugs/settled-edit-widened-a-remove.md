# A settled edit let the `remove` after it take a later add

Status: fixed.

## How it showed

Found in a test of the client libraries, in all three. Ann's `add tea` ended in Unknown, and her process died during `remove milk`. Bob added milk 2.
A new process had the add's error token, and only the id of the `remove`. It repeated both in order, and Bob's milk was gone for good.

## Cause

Once a session has settled another writer's edit, its removals go by its present token, [so that they take that edit](set-missed-a-settled-add.md). That token covers all that the replica has by then.

## Fix

Such an answer now counts as [a replayed claim](replay-widened-a-remove.md) does. A `remove`, `set` or decrease whose id is over a second older is not sent, unless the client knows its first terms.
The error says to repeat it first, in a session that starts from its stored token.

## Test

`no_older_remove_is_sent_on_what_a_settled_edit_has_brought`, in the unit tests of all three libraries.

## Cost

After such an answer, those edits end in Unknown even if they are new, and only their ids were made ahead. Repeated from the stored token, [they miss the settled edit](held-back-set-takes-too-little.md).
