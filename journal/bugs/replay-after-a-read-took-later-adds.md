# A `remove` that was replayed after a read took later adds

Status: fixed from format 5 on. It was found by a model testing the libraries.

## How it showed

A new process opened a stored token, read the list, and repeated a `remove` under its stored id. Bob's later milk went.

## Cause

It went with the latest token. [Two histories](../sealed-edits-in-libraries.md#what-no-library-can-tell-apart) look alike here, and the libraries guessed.

## Fix

No acknowledgement is right in both, but Unknown is. An edit whose id is older than its resumed session, which has since been shown a list, goes without `only_seen`, and with what the stored token had seen and the session has made.
So the node takes it if it has the first copy, or if both readings agree. Otherwise it says `stale_token`. A further read makes the next call a new decision, as that error always advised.
At first a replica that lacked what the session had just read took the edit. It now says `stale_token` too.

## Test

`libraries-19:READ=id` is the first history, and `libraries-36` and `libraries-37` the second. The former demanded an answer, and now also allows that Unknown.

## Cost

A program of the second history needs one more read and call. One that opens a new session for each try needs a new id.
At first it was refused even if the add came after its read. [A token now carries both sights](replay-after-a-brief-claim.md).
