# An idle second tab kept a session stranded

Status: fixed before any release. It was found by a model testing the libraries.

## How it showed

A session had queued one add behind a cut, and its claim got `session_unreachable`.

## Cause

A rescue kept every token that another tab had stored, in case it covered that tab's edits. And that tab's watch had met the add as a stranger's, in a list which the store then refused.

## Fix

A stored token is kept only if the store has had an edit that this session cannot send again, or a token from a session with edits of its own. A refused list's token is dropped.
The case still failed once in 30 runs, probably when the idle tab had sent the add first. So the store keeps its last 16 answers for the other tabs.

## Test

`users-09`.

## Cost

A session still stays stranded by another tab's edits that its caller has not viewed as queued.
