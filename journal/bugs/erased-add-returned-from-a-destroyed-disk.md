# An erased add returned from a disk that was declared destroyed

Status: fixed from format 5 on. Found by a model testing rescues.

**How it showed.** A cut-off node made an add's id, and the add was repeated at the majority. The node was declared destroyed, and the list was erased and collected. When the disk was started after all, the item showed again.

**Cause.** A list remembers an id that a node made only if its row says that it is a repeat. An erase's mask dropped that note with the rest of the binding, so the first copy passed for new.

**Fix.** A mask keeps the note. The late copy is then judged as it is after a checkout.

**Test.** `tests/cases/rescues-03`.

**Cost.** Eight bytes in the mask of such a repeat.
