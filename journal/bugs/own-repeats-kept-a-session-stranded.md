# A session's own repeats kept it stranded

Status: fixed from format 5 on. It was found by a model testing the libraries.

**How it showed.** Behind a cut, a watched session sent its prepared adds last first. Its checkout got `session_unreachable` on every try.

**Cause.** Each earlier text went twice: for the last one's sake, and then by itself. A rescue gave only [the runs](rescue-mistook-whose-edits-it-had-read.md) of first answers. So what a repeat had left at the node passed for another's edit, once a list had overtaken its answer.

**Fix.** The log keeps the runs of each edit's last eight repeats, and a rescue gives those too.

**Test.** `baskets-05`.

**Cost.** A token in memory for each such repeat.
