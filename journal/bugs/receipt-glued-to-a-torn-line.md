# A receipt was glued to half a line

Found by a model testing the clients.

**How it showed.** `trellis receipts --cursor FILE >> receipts.jsonl` met a full disk within a line. The next run exited with 0, and no line that parses had that receipt.

**Cause.** It appended right after the half line.

**Fix.** A run begins a new line if its file does not end with one. The half line stays, since the file may have other writers.

**Test.** `devices-08`.
