# The example said "Letting go" of claims that stood

A model using the example app and the console in a browser found it.

**How it showed.** After More time and a quick Release, every later claim of that key showed as "Letting go", on any list and for any shopper in that browser. So did a claim whose release was turned down behind a cut.

**Cause.** A stored release was matched by the item's key and the claim's end, and was never cleared.

**Fix.** A release is stored for its list and shopper. It counts until the page's list has reached the position that shows what came of it. That is its outcome's position, or else that of an ordered read after the release can no longer run.

**Test.** "a release that overtakes a keep…" and "a claim whose release was sent behind a cut…".

**Cost.** One ordered read for each release that got no answer.
