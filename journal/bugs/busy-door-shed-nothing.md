# A door that was busy with tokens shed nothing

**Open.** A trial build recovered, but its bound is too low for a fix. Found by a model that looked for overloads which outlast their cause.

**How it shows.** One node takes 2,500 calls a second on one pipeline, from sessions with many calls under way. For 15 s it gets a tenth of its CPU.
With the CPU back, nearly every answer comes after its caller has given up, on quiet lists too. That lasted 25 to over 75 s. Meanwhile the node reports a mean wait of 2 ms, and no `overloaded`.
The client was written from the manual, with four tries a call. The Rust library was back to normal within 10 s in three runs of four.

**Cause** (measured, and proved by the trial).

1. Slow answers leave each session about 20 tokens, and a request grows from 1 KB to 19.
2. Those are opened at the door, at about 10 µs each, by the connection's one thread. It takes 4,500 of 10,000 tries a second.
3. The rest wait in the socket and in the client. Shedding sees only the wait after the door.
4. Late answers replace no tokens, so requests stay dear, and retries keep the rate fourfold.

**Tried.** Once the door had used a third of its thread, it refused requests over 2 KiB unread. Quiet lists were served again within 5 s, in three runs of three.
A fix should go by the stream's backlog, or by the thread's whole load.

**Test.** `stress-06`, which is run by hand: a faster core does not collapse, and a busy one fails the set-up. CI has no test of this.
