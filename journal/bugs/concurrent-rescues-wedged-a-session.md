# Concurrent rescues left a session unable to call

Status: fixed. No answer was wrong. A model testing the libraries later reproduced it in all three.

## What happened

In [the hot list's run at the whole peak](../where-the-time-goes.md#the-failures), each of 30 sessions of the Rust library made 17 claims a second, without waiting for the earlier ones.
Their list's leader was killed for ten seconds. One of the six sessions that had used that node then failed nearly every claim for the remaining minute, 995 in all. The node was ready again after 24 s.

## What the history shows

- The session had edits that only the dead node held, so its claims got `session_unreachable`.
- Each of those calls began a rescue of its own. One edit was sent 173 times, and the session made 5,600 attempts in ten seconds.
- Those attempts carried tokens of 34 to 42 KB, and each answer brought another of up to 2 KB.
- From 13 s after the kill, the history has no attempt of that session. It does not record joins of tokens.

## The cause

`operation.rs` let every stranded call run `resend`, and nothing makes them share one.
With over 32 tokens, `Past::to_send` must join them before any call. It does that in pieces of 256 KiB, one after another, and drops its progress when the call's deadline comes.
If megabytes of tokens take longer than that, every later call begins anew and fails alike.

Python and TypeScript needed no concurrent claims for it: one rescue of 8,000 edits left 3 MB of tokens.

## The fix

A session runs [one rescue at a time](../place-and-sight-at-the-call.md), and never holds its tokens. The rescue joins them itself, eight pieces at a time. That join and the session's own keep each piece's result.

## The test

`sessions-07`.
