# A graceful stop left calls in doubt

One of three [rolling upgrades](../rolling-upgrades.md#the-proof) failed 11 calls as `unknown`. A stop every four seconds, under more kinds of client, showed three separate causes.
A doubt fails a call only if that is a `set`, `remove` or decrease without a token, or if nobody retries it.

| Who | Cause | Fix |
|---|---|---|
| The Rust client | When a stream ended in `no_replica`, it first asked that address for its map, in case another cluster was there. If the next process already held the port, the question hung through its start. Meanwhile the link counted as live, took calls, and was then found silent | A stream that has answered is of the right cluster, so its end is reported at once |
| HTTP/1 | The node closed idle connections, and those that it had accepted but not read, just as requests left on them | The port closes first. For 400 ms every answer says `Connection: close`, and only then are idle connections closed |
| Calls that are passed on | In a region of over 16 nodes no heartbeat says that one is stopping, so calls were on their way at its exit. Later ones waited for a dial, and were `unknown` though they never left | The node tells all that are connected to it. A call leaves its worker only once there is a connection, and goes to another replica if the dial fails |

The first needs a client that reads the stream's end late. The benchmark's generators connect and then sleep until their start, which is why only the first stop showed it.
The wrong guess was that the exit reset the connection before the client had read its end. The history refuted that: the doubts came a second after the exit.
The node now waits for its connections all the same, and for a request's whole deadline in place of 0.9 s.

The `quick` profile ran on a busy machine, alternately before and after, with all three fixes together. Each row has the clients of one cause.

| | Before | After |
|---|---|---|
| Attempts in doubt in `trellis bench`, five nodes | 56, 23 and 24, each time at the first stop | none in three runs of 18 stops in all |
| Failed edits of the Python library beside it | 32, 12 and 6, at 12 of 17 stops | none of 53,681 |
| Plain requests that got `unknown` in `tests/upgrade/restarts` | 4 in 12 stops | none in 24 |

## What is left

- `tests/upgrade/prove` itself was not run again.
- A request that leaves on a quiet HTTP/1 connection just as that is closed is still in doubt. The protocol has no way to say that it was not read.
- Among 90 nodes that were starved of CPU, with a median claim of 470 ms, 9 of 2,039 plain requests still got `unknown`, against 25 of 1,460 before. That was not traced.
  A node gives up on another that does not answer for 550 ms, whether or not any is stopping.
