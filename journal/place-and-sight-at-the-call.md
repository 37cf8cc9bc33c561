# Place and sight at the call, and a rescue on a copy

## The problem

A model testing the libraries found nine bugs in an hour, eight of them in all three. Each was a matter of what happened between two awaits.
An edit got its token and its entry in the log only when it was sent, so whatever came in between could widen it or lose it. And a rescue rewrote the tokens that concurrent calls were using.

## Edits

| Option | Result |
|---|---|
| One ledger with a state for each edit, in place of the log, the calls under way and the unanswered edits | Not built. The outbox reads all three, and about 220 cases hold their present behaviour. The four rules below give the same answers in far fewer lines |
| Always send a waiting removal with the sight of its call | Not built. Every `add` and `remove` in a row would go with parts of tokens, and a chain of a thousand would need joins |
| Forget an edit in doubt once the majority has it and a list has shown it | Dropped on paper. The library cannot know the first: a repeat is answered without `await_after`, a rescue strikes names, and a restarted replica awaits old ids by itself |
| The four rules | Chosen |

1. A removal that may take only what was seen keeps the token of its call. A count tells whether the session has been shown anything since. If not, it goes with the latest token, as before. If so, it goes the way of a replay, which already had a sight of its own.
2. A call that may be repeated or that a text names is sealed in one place when it fails, however early.
3. Only a call's own end enters it in the log.
4. An edit is named until it is answered or can never count. No claim ends that.

## The rescue

| Option | Result |
|---|---|
| Stop the session's other calls during a rescue | Not built. A fresh edit would wait for a claim, and the claim for an edit that is stuck at a dead node |
| Let the first stranded call rescue the session, and the others retry afterwards | Not built. Under steady adds behind the cut, each retry is stranded again |
| One rescue at a time, whose tokens every stranded call may carry | Chosen |

The rescue gives a text that stands for the session's tokens up to a mark. The stranded call carries it, and its answer replaces those tokens as any answer does. So a failure needs no undoing.
A read's answer waits while such a call is out, and is asked for again if the session has moved. An edit's answer does not wait: it leaves the session as an edit just after the claim would.

A rescue of over 256 edits keeps its copies when the session's token changes, and sends only the new edits, or the last one again. A shorter one begins anew, since a list may have overtaken an answer.
