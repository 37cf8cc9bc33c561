# The console and the example showed an item with an unknown holder as free

Status: fixed before any release. It was found by the model that [brought in the empty name](claim-in-doubt-was-named-holder.md).

**How it showed.** The row had no holder, and offered a claim that could only lose, to nobody.

**Cause.** JavaScript takes the empty name for false.

**Fix.** Both ask whether the item has a claim, say that somebody has it, and offer to release it. The command already did the first two, and the libraries pass the name on as it is.

**Test.** "An item whose holder is unknown", in the browser tests of both. They take one shopper's name out of real nodes' answers.
