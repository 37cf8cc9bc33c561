# A body that was cut short was `invalid`, which libraries take for final

Found by a model testing the libraries.

**How it showed.** A gateway half-closed a stalled request, and the outbox moved its edit to `failed`. In a browser, a claim that had won was Refused when the browser's own second copy was cut short.

**Cause.** `invalid` says that no copy of the request can be taken anywhere. But this is the link's doing.

**Fix.** It is `overloaded`, like a body that comes too slowly. A gRPC stream that its client ends within a message is still `invalid`.

**Test.** `ingress-09`, `ingress-10`.
