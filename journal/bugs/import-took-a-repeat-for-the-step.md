# An import took a repeated take for the one in the folder

Found by a model testing the operator's tools.

**How it showed.** A take was repeated under its id after a restore, and took nothing there. The import then left out what the first had taken.

**Cause.** The same ids passed for the same steps, though the repeat had run on another state.

**Fix.** The folder's steps must also lie within the position that the restore noted. A restore by format 4 noted none. There the cluster's own outcome at the folder's position must have the folder's stamp. Once that outcome is gone, after a day, the steps do not pass for shared.

The noted position proves nothing for a cluster from before the last restore, and a stamp that differs outranks it. A model testing the fix found that gap.

**Failed attempt.** A doubt after every such restore also refused the counter that `imports-03:FORMAT=4` rightly imports.

**Cost.** One read of the store for each imported object that has had a step. A late import into a cluster that format 4 restored leaves more counters in doubt.

**Test.** `steward-06`, also with `FORMAT=4`; `refix-05`.
