# Three ways for a client never to ask for a new credential

Status: fixed. It was found by a model testing the libraries.

**How it showed.** A Rust client whose credential expired in an outage never found its restored or moved cluster. One that kept to one node never renewed a withdrawn credential after that node's restart. A TypeScript client whose function once gave a page of several lines sent nothing ever again.

**Cause.** Rust dropped the `unauthenticated` of a request for the map, and renewed for a refused pipeline only if no link was live. Links stay live, since pings need no credential. TypeScript stored any text, and `fetch` threw before a node could refuse it.

**Fix.** Rust renews when its addresses refuse it the map, and when a call has no link but one that has refused its credential. TypeScript checks the text as Python does, and both bound its length.

**Test.** `renewals-01` to `renewals-03`.

**Cost.** A client that is shut out calls its function up to four times a second while a call waits.
