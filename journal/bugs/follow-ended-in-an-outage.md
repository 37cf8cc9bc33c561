# `trellis receipts --follow` gave up if it started in an outage

Found by a model testing the clients.

**How it showed.** It exited with 1, though its help says that it waits through any outage.

**Cause.** It connected once, outside the loop that tries again.

**Fix.** It tries to connect again, unless the refusal is final.

**Test.** `shoppers-08`.
