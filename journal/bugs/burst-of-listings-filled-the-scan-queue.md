# One burst of listings failed everybody's listing and feed

Found by a model testing the node's guards.

**How it showed.** 1,000 listings at once, over a list of 10 MB, made other households' listings and the feed time out for 35 s.

**Cause.** A page is charged for what it has read only afterwards, so the whole burst was let into the store's one queue of scans.

**Fix.** A household makes two pages at a time. The turn belongs to the page's account, which the workers hold until they have answered, so hanging up frees none.

**Test.** `ingress-07`.

**Cost.** Further pages wait, and after three seconds get `overloaded`.
