# A leader that loses most of its frames is not replaced

Status: open. The simulator found it: seed 95001066 on `48923164`.

**How it showed.** 70% of the leader's frames in the order lane were lost, while its heartbeats passed. Three regions with sound links among them answered `unknown` for over ten seconds.

**Cause.** A follower gives its leader up only if no probe comes back for two seconds. Three of ten did, and at once. A claim needs several of the leader's frames in a row, and each is repeated only after a pause.

**A failed attempt.** Each follower counted the probes that it sent in doubt, less two for each that came back, and took 20 for a blocked lane. The seed was then clean, but the story was not.
A follower probes only while its own claim waits or another asks for its vote, so they reached that count one at a time, and no majority agreed.
A lower count would unseat leaders that are merely late. A fix needs a measure of loss that outlasts one claim, and a trial on lossy links.

**Test.** `known_issue_a_leader_that_loses_most_frames_is_replaced`. Its control loses all frames.
