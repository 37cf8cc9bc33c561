# What a client library may call final

*2027-01-05*

**The problem.** The promises are made to the application, and every check stopped at the socket. In between, the three libraries
turned right answers into wrong ones. A claim that had won was called refused: after a retry under its id, after a gateway's own
JSON error, and after a lookup. Forked Python workers read each other's answers. A watch showed the list from before its session's
claim. A Rust session's tokens grew until no request could hold them.

The decision is now [one table](../clients/conformance/cases.md), which the conformance suite reads and runs against all three.
The options below were only reasoned about, except where figures are given.

## An id that the caller gives

A library cannot know whether such an id has been sent before, perhaps by another process.

| Option | |
|---|---|
| Remember which ids this client has made and not yet sent | A stored id can be handed to a worker and come back, and then "refused" is a lie again. |
| Separate calls for a first use and a repeat | A caller that has crashed does not know which it is. |
| **Never call it refused** | Chosen. It fails as soon as a refused call would, and `last` has the code. |

The same doubt makes a `remove` under a given id `only_seen` from its first copy. In a session that has seen nothing it could take
nothing, and would still be acknowledged, so it is not sent.

## Whose answer it is

Checking an error's code against the known ones is not enough, since a gateway may well say `forbidden` or `overloaded`. A node now
repeats a header of the request, and only an error with it is a refusal. A gateway that strips the header turns refusals into
doubts, which is the safe side. Python also keeps its sockets, locks and writers for each pid, so crossed answers do not arise.

## Tokens

Each concurrent answer leaves a token and each request carried them all, so one stall cost the square of the calls under way.

| Option | |
|---|---|
| Compare tokens in the client | Three libraries would have to know a format that is meant to be free to change. |
| Merge them with a read, as Python and TypeScript did before a `GET` | It ships the list, and fails with `behind` just when an edit must not wait. |
| **A `join` that any node answers from the tokens alone** | Chosen, beyond 32 tokens. All who wait share one. |

| One Rust session, 10,000 adds a second for 4 s, its node paused for 250 ms | Failed, of 40,000 | Took | Peak memory |
|---|---|---|---|
| Before, one run | 10,295 | 14.3 s | 2,997 MiB |
| After, two runs | 0 | 4.0 s | 34 and 38 MiB |

A call on the bare pipeline costs the client 1.41 µs of CPU, against 1.35 before: medians of five alternating runs of two million
calls, a quarter of them adds. Both were measured in release builds against a lone node, on a machine that was busy with other work.

## Watches

Tokens can only be found equal, so a list is shown only if the session has had no other token since the stream's last. Otherwise the
stream is opened again. Comparing positions would cover claims and not edits. Using the stream as a doorbell and reading the list
would ship every list twice. An edit's token is usually that of the list which it makes, so the watch waits 50 ms before it reopens.

A session whose answers never pause could overtake every new stream. Then either the watch stops or something waits: after a second,
answers are held back while the watch asks once.

## Clocks

Ids take the median of the nodes' times, and the device breaks a tie. An HTTP client has often heard only one node, which may be the
wrong one. Asking the others in advance would cost requests in the usual case. Instead, a refusal that may be about the time sends
the call to the next node, whose answer is the second opinion, and an id that was never in doubt is then made again.

## A first copy that comes last

Since this was written, the addition [does return when the copies meet](bugs/late-first-copy.md). The libraries still read first, so that it is never missing.

A `remove` or `set` is held up on its way. Its repeat is answered across a cut, the call returns, and somebody adds. Then the first
copy arrives, and takes that addition. About 3 in 100 runs of `faults.py` met this.

**A wrong guess:** that the addition comes back when the two copies meet. Each copy takes what it saw. In 12 histories at the socket,
on either side of the cut and with or without a claim or checkout in between, it never came back, and meanwhile a claim got `absent`
and a receipt lacked it. `trellis check` accepts those histories, and rightly: there the first copy has no answer, so it may act at any
time. Above a library the call has ended, and the same events are a lost edit.

The node cannot help it. To the node, the late copy is the same as a slow one whose caller still waits, and that must take the addition.

| Option | |
|---|---|
| Let the check excuse it | An acknowledged addition is gone, though nobody who had seen it asked for that. |
| Let the copy that saw least count | The addition would return, but too late for a claim or a receipt. |
| Refuse a first copy whose id is old | It depends on clocks, and the call would have to outwait its first copy. |
| `only_seen` from the first copy on, with the last list shown | Free. But with no fault at all, a `remove` leaves what its replica has and its session was not shown, and may get `token_too_old`. |
| **Read, then send `only_seen` with that token** | Chosen. The edit takes what it did before, as of a moment within the call. |

The price is a round trip to the nearest node, and the list's bytes. Medians of 150 calls on loopback, in a debug build on a very busy machine:

| Items on the list | Rust: `add`, `remove` | Python: `add`, `remove` |
|---|---|---|
| 12 | 11 ms, 15 ms | 8 ms, 13 ms |
| 5,000 | 1.4 ms, 5 ms | 8 ms, 29 ms |

At a node that had just restarted behind a cut, the first `remove` took 878 ms and the next four at most 13 ms.
A read that answers at once, with the token alone, would save that wait and the bytes.
The benchmark's main traffic leaves this read out, so it does not pay for it.

## What the histories found

`clients/conformance/faults.py` records what callers are told. Its first run under the present rules for edits had 9 violations in
11,487 calls and watched lists, and the two that were traced had one cause. A repeated `remove` carried the token of the last list
shown, and we had taken "last" to mean the last to arrive. But a claim's list arrives a round trip late, after newer ones from the
watch, so the remove left what its caller had already seen. The lists of concurrent calls now all count.

After that, the same seed was clean, and so were seeds 2, 3 and 4 with five rounds each: 170,431 calls and lists, under 30 cuts,
30 pauses, 15 kills and 12,617 tricks of the gateway.

| Mistake planted in one library, one round | Violations |
|---|---|
| The watch shows whatever comes (Python; TypeScript) | 1,391; 1,428 |
| A new id for each attempt | 258 |
| No tokens are sent | 29 |
| A call under a given id is called refused | 5 |
| A stranger's answer is believed | 2 |
| A gateway's error is believed | the history was rejected, for a code that no node has |

**Not seen there.** A history does not say which attempt was a repeat, so it cannot tell that one took a later add. The suite's own
tests hold that. The run loses no disks and moves no shards, and leaves counters out.
