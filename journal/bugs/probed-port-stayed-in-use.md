# A port that had just been found free was in use

| | |
|---|---|
| Found by | CI |
| How it showed | One end-to-end test failed in its set-up: the demo's proxy could not listen on its port |
| Cause | A port was tried by listening on it. A child that another thread was starting shared that socket until it ran its program |
| Fix | The trial only binds, which keeps no later listener out |
| Test | `a_free_port_can_be_used_at_once_while_other_threads_start_programs`, which failed in 0.14 s without the fix |
