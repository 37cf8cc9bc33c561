# The feed of receipts, and watching many lists

**The problem.** A back end must see every checkout, from any node, through failovers and moves, and no claim may pay for it.

| Option for the cursor | Why not |
|---|---|
| A time, by the receipts' stamps | Stamps are not in the order of commits, and clocks can be wrong. A late receipt would be skipped. |
| A queue with consumer groups at the nodes | Each reader's progress becomes replicated state, and each page a write. |
| Walk the lists that changed, and ask for their rounds | The cursor needs a round for each list, and a page reads lists that have no new receipt. |
| **Each shard's Raft index** (chosen) | It is the same at every replica. A receipt costs one more small row, and the nodes keep nothing for a reader. |

The options were argued, and only the last was built.

Old receipts leave the store without a trace, so an index cannot show that some were missed. Each shard's cursor therefore
has a time too, before which no unread receipt was made. Receipts are stored for 25 hours, and a cursor is refused ten minutes before
it could have missed one. A replica that has no leader serves what it has, but does not move that time on.

A poll at the head of the feed is answered from memory. Only a reader that is behind scans the store.

One run, on the demo's five nodes on a busy machine: `trellis bench` sent the peak's 1,500 checkouts a second and little else, for 12 s.
One `trellis receipts --follow` had all 16,436 receipts as they came, and a new reader got them again in 0.4 s.
The feed has not been run beside the whole peak, and what it and erasing add to the peak's CPU has not been measured.

## Many watches

HTTP/1.1 cannot add to a request, and a browser gives a site six connections. So `POST /v1/watch` names all its lists at
once, and the node runs an ordinary watch for each. In Python and TypeScript each list keeps its own watch, with the rule
that it never shows less than its session knows. They only share the request, which is made anew when one of them has to
reopen. Rust's watches already share one HTTP/2 connection.
