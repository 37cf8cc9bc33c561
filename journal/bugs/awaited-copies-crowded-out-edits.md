# Edits that awaited their second copy crowded out other edits and reads

Found by a model testing the node's guards, and by one testing ordered operations.

**How it showed.** Over slow links, 2,000 adds a second with `copies: 2` got 80% of another member's plain calls refused, and a fifth of themselves.

**Cause.** An edit moved to a place among the requests that wait for other regions, but its memory stayed outside the half that those may take. A node that passed such an edit on moved neither.

**Fix.** Both move. With no room, the answer is `copies: 1` at once; a node that passes the edit on then sends it as a plain one.

**Test.** `ingress-05`, also with `PASSED_ON=1`.

**Cost.** Beyond that half, edits get `copies: 1` without a try.
