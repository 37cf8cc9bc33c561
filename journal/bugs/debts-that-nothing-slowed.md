# A household's debt grew without end, and stopped sockets

A model testing the guards found two faces of it. Three idle readers of the feed kept their household from editing for as long as they waited (`guards-04`).
And behind nginx, one household's flood hung another's calls (`guards-02`).

Each refusal was charged to a bucket whose debt stops the household's sockets. That limits itself only if the refused request came through such a socket.
The feed's rounds come from inside the node, a gateway's connection is not paused, and neither is a peer. So the debt grew, and a pooled connection that only the offender had used so far was never read again, whoever's request lay in it.

- Only requests from a socket that can be paused add to that debt, and refusals add nothing beyond 250 ms.
- A shard of a feed's round cost as much as an HTTP call, five times its work. It costs its work.
- The feed has a bucket of its own, a quarter of the allowance, and a reader waits until it can pay for a whole round.
- A call of the feed or the listing has a prefix for its key. That passed for a list that is not in memory, so each shard was also charged a read of the store, 200 times its price.
  We found that last, after two changes to the buckets had each left some adds refused.

With more than two idle readers of 1,024 shards in one household at one node, each now asks less often than four times a second.
To wake readers only when there is a receipt would be better, but shards at other nodes would need a new message.

The tests of admission had tried each source of load alone and directly. A unit test now floods through a gateway's account.

A body that took over 10 s to arrive got the final `invalid`, though the node's own pace could be the cause. It gets `overloaded`.

`guards-02` later failed once on a busy machine, with a call of 5.1 s. The debt was bounded, but a household's sockets race for each turn, and one can lose every time.
A connection with no call open is now read at least once a second. In eight runs each, side by side, the longest call went from 3.5 s to 1.4.
