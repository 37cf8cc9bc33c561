# The last release's libraries jammed on format 5's tokens

Status: fixed. No release had it. Found by a model testing the libraries.

**How it showed.** After about 1,000 concurrent calls, a Python or TypeScript session of format 4 got `too_large` for every call.

**Cause.** Those libraries join 1,024 tokens in one request, whatever their length. Format 5's can have over 1,024 characters, so the request passed 1 MiB.

**Fix.** A join over HTTP may have 8 MiB, if it has at most 1,024 tokens. The count is bounded since a short token takes many times its length once it is opened.
To shorten the tokens would have meant forgetting what a session had seen.

**Test.** `tests/cases/shoppers-07`, whose join has 1.5 MiB.

**Cost.** Such a request takes up to eight times the memory and time of another. A proxy with a lower limit still refuses it.
