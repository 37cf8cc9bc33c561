# A remove missed what its caller's repeat of a claim had shown

Status: fixed from format 5 on. It was found by a model testing the libraries' repairs.

**How it showed.** Ann's claim ended in Unknown. She repeated it, saw 3 milk, and removed them under an id that she had drawn before. That was acknowledged, and took nothing.

**Cause.** Every edit under an id from before a repeat's answer passed for a replay after a crash, unless the library itself had retried the claim.

**Fix.** The rule is turned round. An edit is surely a replay only if its id is older than its session, and that has been shown nothing new, and has tried each ordered operation once, under a given id.
Any other such edit gets `stale_token` if the repeat's answer matters to it.

**Test.** `refix-83`. `libraries-19` and `afterfix-94` show that a plain replay is still answered.

**Cost.** A replay whose claim takes two calls is refused too, until its caller reads or opens the error's token.
