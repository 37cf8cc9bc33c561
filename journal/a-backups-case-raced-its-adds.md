# A backup's case raced its own adds

`operators-19-backup-waits-for-every-shard` failed once in a full run: its backup had 61 lists of 64. It exited with 3, and named west among the regions whose latest edits it might lack.

The case paused west's peers without waiting for its adds to spread. A backup copies each shard from one replica, so in a cut it may lack what only another has, and then says so.
The case now waits until all three show every list. Its limit of time and its count are as they were.

Whether a backup should then prefer the replica with the most edits, or join the copies, has not been weighed.

**That cause is inferred, and was not reproduced.** The old case passed 24 further runs. With west cut off before its adds, four backups of four still had all 64 lists.
A model that had not made the change found the new case as strict as the old, and the old one wrong by the manual. It did not know of those four runs.
