# A token that was sent in parts forgot an add from before the upgrade

Status: fixed. No release had it. Found by a model testing rescues and upgrades.

**How it showed.** A session added milk in format 4, beside an edit that it had not read. After the upgrade it sent its token as `needs.T,saw.T`, and made eight more edits. Its `remove` then left that milk.

**Cause.** Format 4 covers such an edit by its name alone. A join took a dot to cover it as soon as the other token had seen this one's frontier, and the name could then be dropped. But a `saw.` part has an empty frontier.

**Fix.** Only a join of two tokens of format 4 draws that conclusion.

**Test.** `tests/cases/rescues-01`.

**Cost.** A joined token keeps its names from format 4. A join with 1,000 tokens of that format had 17 KB, where it had 183 characters, and a read did not shrink it.
