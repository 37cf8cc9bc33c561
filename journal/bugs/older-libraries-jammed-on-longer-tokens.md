# The last release's libraries jammed on format 5's tokens

Status: open. No release had it. Found by a model testing the libraries.

**How it showed.** After about 1,000 concurrent calls, a Python or TypeScript session of format 4 got `too_large` for every call.

**Cause.** Those libraries join 1,024 tokens in one request, whatever their length. Format 5's can have over 1,024 characters, so the request passed 1 MiB.

**A failed attempt.** A join over HTTP could have 8 MiB, if it had at most 1,024 tokens. Without credentials, 48 connections that sent such bodies then took a node of 256 MiB to 271, and 40% of other edits got `overloaded`.
So it was taken back. The changelog asks for such programs to be upgraded before the format is finalised.
To shorten the tokens would have meant forgetting what a session had seen.

**Test.** `tests/cases/shoppers-07`, whose join has 1.5 MiB, is expected to fail.
