# A session that never stopped editing was never rescued for good

Status: fixed. The seeded schedules gave the lead, once in 450.

**How it showed.** A node took an add and died. With four adds under way at all times, each of the session's claims needed a rescue of its own, and every read got `behind`. It was so in all three libraries, also before the rescue worked on a copy.

**Cause.** An edit's answer needs all that its token did. So each edit that was under way during a rescue brought back a token that needed the dead node, and passed that on to the next.

**Fix.** A new edit waits for a rescue and its call, for 2 s or a quarter of its time at most. The rescue first waits up to a second for the edits that have left.

**Test.** `sessions-15`.

**Cost.** A stranded session's edits are slower while it claims. If a rescue takes longer than they wait, the next claim has only those edits to send.
