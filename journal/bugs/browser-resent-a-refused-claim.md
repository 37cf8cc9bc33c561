# In a browser, a claim that had won was called refused

Status: fixed

## How it showed

A test of the client libraries ran the TypeScript library in Chromium, behind a TCP load balancer, with east cut off. A claim won at west,
which was killed before its answer was delivered. The caller got Refused, with `no_majority`, while the list showed the claim.

## Cause

When a kept-alive connection closes before any answer, a browser sends the request again by itself. So one `fetch` was two attempts under one label,
and the library believed east's refusal of the second for both. The console had a sibling: its edits had no id, so a second copy would count again.

## Fix

A script cannot see or prevent that copy. So outside Node.js the library ends such a call with Unknown, as it does under an id that the caller gave.
Four codes that every copy would get are still refusals. The console gives each edit an id.

A gateway that repeats a POST can mislead any client in the same way, and none can tell. [The clients' page](../../clients/README.md#what-a-client-tells-you) says to turn that off.

## Test

`tests/cases/libraries-07-browser-resends-a-claim`, and `an edit that the browser sends twice counts once` in the console's tests.

## Cost

In a browser, a claim on the minority's side of a cut ends as soon as before, but as Unknown whose `last` is `no_majority`. The same holds for `overloaded` and most other codes.
