# An import left claims and receipts that the folder had ended or erased

A model testing the operator's tools found it. It exited with 0, and an erased receipt was still served. A claim that a checkout had ended held the next round's milk.

**Cause.** A delta holds only rows, and the command compared only the folder's claims.

**Fix.** Both are named, with exit code 3. A live claim is named if the folder lacks it, and has a later round or may have released it. If the cluster has had steps of its own, the claim may be new, so it is named only if the two may share that item.

The import does not run the erase or release itself. An erase would take the edits that the cluster has acknowledged meanwhile.

**Cost.** A claim that was made after the restore may be named. An import reads the outcomes of every list that has had a step.

**Tests.** `upkeep-04`.
