# Open bugs of the libraries

A model testing the libraries found these. Each case is expected to fail. No fix has been built yet.

| Case | Cause | Lead |
|---|---|---|
| `devices-20` | The guard against replays acts only after a list, and `prepare` never asks it | Counting a `brief` claim as a list would spread `afterfix-56` to more programs. Solve both together |
| `devices-03` | One node's `stale_token` strikes an edit from `after`, though a copy is in doubt | `callers-03` needs a later add to go on. Only a later removal would have to wait |
| `devices-10:TWICE=1` | `Replays` keeps only the last repeat's answer | Keep all since the last list |
| `devices-12` | A list's token counts an edit as another's if the session's token did not yet name it | |
| `devices-13` | A rescue takes the new copies' tokens before it knows that the call will work | Put the earlier tokens back |
| `devices-09` | `prepare` cannot have tokens joined, and `send` does not join a text's | |
