# A session stayed stranded after it had resent its edits

Status: fixed from format 5 on.

## Who found it

A model that tested the merges.

## How it showed

One region is down. Bob adds eggs, which the majority gets. Ann adds milk without an id behind a cut, and reads there. She resends her add at the majority, and her claim still gets `session_unreachable`.

## Cause

Her add had seen the eggs, which the region that was down lacked. The token noted that with one flag. Her read then counted all of `saw` as others' edits, her own add too, and a resend keeps those.

## Fix

The token keeps the dots of those edits of others, in place of the flag.

## Test

`tests/cases/merges-07-resent-session-stays-stranded`.

## Cost

A few bytes in a token, until its next read.
