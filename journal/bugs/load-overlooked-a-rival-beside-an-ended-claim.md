# `load` exited with 0 though a rival held an item of the file

Found by a model testing the rewritten `load`, on real processes.

**How it showed.** A first file gave the milk to Bob. A second had a hold of Ann's whose time was up. That load exited with 0 and named nothing, and Bob kept the milk. With no claim in the file it exits with 3.

**Cause.** The last comparison passed over a claim that had ended before it looked at who holds the item.

**Fix.** It passes over such a claim only if nobody does. **Test.** `loads-06`. **Cost.** None.
