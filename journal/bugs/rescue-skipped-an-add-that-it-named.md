# A rescue skipped adds that its copies named

Status: fixed before any release. It was found by a model testing the libraries.

**How it showed.** Behind a cut a session mixed calls and prepared adds, and then set the item. Its checkout at the majority got `behind`, and so did others' reads there.

**Cause.** The rescue left out the adds that the set had replaced. A resent edit named some of them, so they were sent all the same, with those that they named in turn. The set's copy did not name those, and the node put the item in doubt.

**Fix.** An edit that a resent one names is resent in its own right, so every later copy that had seen it names it. If its id has expired, a replaced one is still left out.

**Test.** `baskets-06`.

**Cost.** None: those edits were sent before too.
