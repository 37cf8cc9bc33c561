# HTTP/2's reset streams were in no account, and small frames could hide behind a long one

Found by a model reading the code against its libraries; neither was seen on a running node.

**How it showed.** It did not. By reading: h2 remembers a stream for five seconds if its call ends before its body, up to two million on a connection, and a gateway's connection has no pace. And h2 ends a connection on which some 8,700 small frames wait.

**Cause.** A connection paid only for calls that were open. A waiting pipeline read ahead only if the frames that it had already taken were small.

**Fix.** Such streams count among the connection's calls for five to ten seconds, and a flood of them ends it. A waiting pipeline always reads 8 KiB ahead. Small frames behind more than that of long ones that still wait can end their own connection as before: hyper has no setting for that budget.

**Test.** `streams_that_were_reset_are_charged_while_they_are_remembered`, `small_frames_that_follow_a_long_one_do_not_wait_in_http`.
