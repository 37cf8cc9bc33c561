# What a library's session must keep true

## The problem

Models that tested the libraries made 32 finds in the session's code, and the patches for those caused seven more. Each patch had added a case where the last one had failed.
A call, `prepare` and the copy that a text carries each chose a token in their own way.

## The invariants

1. **Sight.** A session has seen what its caller was given, and the edits that it has made or sent. No removal sees a decrease without the adds beneath it.
2. **One moment.** An edit's token, `after` and `only_seen` are chosen together, and by the same rules for a call, a text and a carried copy.
3. **Replays.** An edit under the caller's id may have been decided at any time since that id was made. If what the session has seen since would change its result, no answer is right.
4. **Order.** An id leaves an `after` only if that changes nothing in what the later edit takes. One replica's refusal does not speak for the others.
5. **No trace.** A refused call leaves the session as it was.

| Invariant | Bugs that broke it |
|---|---|
| 1 | [Another's text](bugs/anothers-text-and-what-its-sender-sees.md), [a settled claim](bugs/retried-remove-after-a-settled-claim.md), [rescues](bugs/rescue-mistook-whose-edits-it-had-read.md) |
| 2 | [A named remove](bugs/named-remove-was-sealed-blind.md) |
| 3 | [Replays](bugs/replay-after-a-brief-claim.md) |
| 4 | [A set in doubt](bugs/remove-skipped-a-set-in-doubt.md) |
| 5 | [`prepare`](bugs/prepared-texts-at-their-bounds.md), [a failed rescue](bugs/failed-rescue-stopped-reads.md) |

## What stays

A session that has read another's edit stays stranded while that is out of reach. Its claim must include that edit, and a token does not hold it. So it is for a token that it was opened with.
A session with over 10,000 edits out of reach waits too. Lifting that bound would let a session that never claims grow without end, since no answer says that an edit has spread.
`test_a_session_stays_stranded` shows all three.
