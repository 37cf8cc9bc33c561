# A rescue took some of its session's own copies for others' edits

Status: fixed. It was found by the seeded schedules.

**How it showed.** A session that had read only its own edits got `session_unreachable` on every claim until the heal, in 18 of the first 150 schedules.

**Cause.** A rescue names the runs of the session's answers, so that a node lets go of them though a list has shown them. Three kinds were missing: a repeat that was sent on another edit's behalf, a rescue's own copy that had failed over to the cut-off node, and the edits of an earlier rescue, which a prepared edit's token still needed.

**Fix.** The log notes the run of every repeat. A session that has been rescued also names those of its last 256 agreed edits.

**Test.** `sessions-10`.

**Cost.** One more join in a session's later rescues.
