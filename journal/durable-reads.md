# What a replica shows is on its disk

2027-01-05

**The problem.** A replica merged a peer's edit, showed it, and synced it a moment later. In seeds 5185 (on b5f1285) and 101180 (on d6d5f4a),
the power failed in that moment, and the origin's disk was destroyed. An edit that had been read in a second region was gone.
Its reader was rightly told `session_lost`, but the checker had taken the read for a second copy, as a user would.

| Option | |
|---|---|
| Let the checker excuse it | The documents say that an edit is safe once it has reached a second replica. They would have had to say less. |
| **Answer only once the record is synced**, as for the replica's own edits | A read that comes within one sync of a peer's edit to the same list waits for that sync. |

**The price** was not measured. On a sound disk it is about 2 ms, for the few reads that follow a remote edit so closely, and for a hot list's claims.
On a stalled disk, a list that a peer has just edited cannot be read there, where before only its own edits had that effect.
