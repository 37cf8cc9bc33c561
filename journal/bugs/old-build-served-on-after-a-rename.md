# An old build served on after a region was renamed

A model testing the operator's tools found it.

**How it showed.** A removed node booted on the build of format 5, after `finalise` and `rename-region`. It never stopped, and acknowledged edits that did not spread.

**Cause.** That build checks the format only of a map that succeeds its own, and demands the same regions' names of such a map.

**Fix.** A node answers an inquiry from a build before format 6 with a map that has the regions' first names, which the charter keeps (`ClusterMap::encoding_for`). The old build takes it, finds the format, and stops without saving it. No stored bytes change.

**Test.** `finalising-03`.

**Cost.** None.
