# `trellis receipts --cursor` moved past output that nobody had read

Found by a model that tried users' reports on real processes.

**How it showed.** The command and the reader of its pipe were killed together. The next run skipped the 40 receipts that had been in the pipe.

**Cause.** The cursor was saved once the write had returned. A file was not synced either, though the cursor was.

**Fix.** It waits until the pipe is empty, or syncs the file. Safe Rust cannot ask a socket what is unread, so that is refused. To refuse pipes too would have broken every script that captures the output.
What a reader has taken out of the pipe is beyond this command, so the manual offers a file.

**Test.** The case `reports-07`.

**Cost.** A sync, or a wait for the reader, for each page.
