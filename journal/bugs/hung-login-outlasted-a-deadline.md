# A hung login held calls past their deadline

Status: fixed. It was found by a model testing the libraries.

**How it showed.** While the function for the credential hung, an add with a deadline of 2 s ended after 22 s, in Python and TypeScript.

**Cause.** Calls share one renewal, which had the time limit of the call that began it: here a poll of the feed.

**Fix.** The renewal has the client's deadline, and each call waits for it only until its own.

**Test.** `renewals-04`.

**Cost.** None.
