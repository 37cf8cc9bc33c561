# Concurrent rescues left a session unable to call

**Open.** No answer was wrong.

## What happened

In [the hot list's run at the whole peak](../where-the-time-goes.md#the-failures), each of 30 sessions of the Rust library made 17 claims a second, without waiting for the earlier ones.
Their list's leader was killed for ten seconds. One of the six sessions that had used that node then failed nearly every claim for the remaining minute, 995 in all. The node was ready again after 24 s.

## What the history shows

- The session had edits that only the dead node held, so its claims got `session_unreachable`.
- Each of those calls began a rescue of its own. One edit was sent 173 times, and the session made 5,600 attempts in ten seconds.
- Those attempts carried tokens of 34 to 42 KB, and each answer brought another of up to 2 KB.
- From 13 s after the kill, the history has no attempt of that session. It does not record joins of tokens.

## The likely cause

This is from reading the code, and has not been reproduced. `operation.rs` lets every stranded call run `resend`, and nothing makes them share one.
With over 32 tokens, `Past::to_send` must join them before any call. It does that in pieces of 256 KiB, one after another, and drops its progress when the call's deadline comes.
If megabytes of tokens take longer than that, every later call begins anew and fails alike.

The remedy would be one rescue at a time for a session, and a join that keeps each piece's result. The Python and TypeScript libraries were not examined.
