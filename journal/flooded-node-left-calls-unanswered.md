# A flooded node left calls unanswered: the audit had stopped one of its threads

The audit's `overload` had requests with no answer for over 9 s. It floods some nodes, puts them on one core, and took half of that away with SIGSTOP and SIGCONT, twenty times a second.

## What it was

A lone node under sixty pipelines and the same signals answered open connections in 0.2 s, and new ones in 19 s, even for `/livez`. They waited in the kernel's backlog.
`perf` showed that the thread which accepts them never reached its own code: it went from one stop to the next in the kernel, while two other threads used all the time between.
No shortage of CPU does that. A scheduler gives a thread that has waited its turn.

| The same build, `757f6c95` | Signals | A rival process on the core |
|---|---|---|
| The lone node's longest wait | over 12 s | 1.2 s, and 4.4 s with about a tenth of the core |
| Late answers in `overload`, seed 5, 60 s | 9 | 0 |

## Wrong guesses

A pipeline that yields after 0.5 ms, and a door thread that looks at tasks from other threads every second turn. With both, the signals still gave 12 s and 36 late answers,
and the rival 0.7 and 4.0 s. That is too little to tell from chance, so neither was kept.

## What changed

Only the audit. `overload` and `overload_moves` take the same half of the same core, in the same rhythm, by a process with a real-time priority (`tests/audit/rival.py`). Their rules are as they were.
