# A text that was prepared again carried every answered edit

Status: fixed before any release. It was found by a model testing the libraries' repairs.

**How it showed.** Behind 400 changes that each named the one before, a text that another session prepared again took megabytes.

**Cause.** That session took the whole chain from the client's first copies, which did not say what had been answered.

**Fix.** They say so now. The session still learns the chain, so that it can send it to a node that lacks it. The text carries only the unanswered edits, as a first text does.

**Test.** `refix-85`. `refix-62` shows that an unanswered call is still carried.
