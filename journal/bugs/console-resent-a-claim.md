# The console told a winner that she had lost

Status: fixed.

## How it showed

Found in a test of the clients, in Chromium. A connection closed after the node had answered, and the browser sent the claim again. The demo's shopper read "Lost milk to Ann", though she was Ann.

## Cause

The console gave ids only to edits, so the second copy was a second claim.

## Fix

Every request of a shopper has an id. A second test showed that a browser with a wrong clock could then not claim, so the id takes its time from the nodes.

## Test

"a claim that the browser sends twice is still won, though its clock is hours slow", in `crates/node/console/test/console.test.js`.

## Cost

None.
