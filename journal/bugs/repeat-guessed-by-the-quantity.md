# A repeated `brief` claim guessed what it had seen by the quantity

Status: fixed. No release had it. Found by a model that tested [the fix before](repeat-saw-more-than-it-showed.md).

**How it showed.** After 8,192 other brief steps, a removal under a repeat's `shown.` token took a later note, or the next round's equal add.

**Cause.** A host that had forgotten the step let the token see today's `agreed` if the quantities were the same. A leader that answered a lagging coordinator did so even if it remembered the step.

**Fix.** Nothing compares quantities any more. `Visit::sight_of` gives the step's own frontier or none, to the coordinator and the leader alike. With none, the items are blurred, or the coordinator waits for the step.
A blurred token was also enclosed in format 4, whose nodes cannot read it. That now waits for format 5.

**Test.** `tests/cases/afterfix-72`.

**Cost.** After such a repeat, a removal of others' edits of that item is refused until the session reads, even if nothing has changed.
