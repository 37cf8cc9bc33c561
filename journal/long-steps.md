# Steps that walk over a whole list

**The problem.** Every ordered operation had one price, but a checkout with `expect` hashed the list at every replica. [A short burst stalled a node for a minute](bugs/stale-expect-stalled-every-replica.md).
The digest is in the operation's bytes and decides its outcome, so its value could not change beside old nodes.

**What was chosen.** Three parts, since each leaves a way around the others:

1. The digest is kept until the list sees another edit. That alone fixes the burst, and the replay of logs that already have one.
2. An add before each checkout defeats that, and repeated erases never needed a digest. So the object says how many bytes a step may walk over, and
   those steps share an eighth of a worker. The coordinator charges before it offers, since a burst is all offered before its first step is taken.
3. Each list has a burst of its own, so the household pays too.

These were weighed on paper only:

| Option | Why not |
|---|---|
| A digest that is updated with each edit | It is another value, so it needs a format, and old logs would still have the old kind |
| The count and bytes of `expect` in the operation | A mismatch would then be seen at once, unless the caller had sent as much as the list has. It needs a format, and a repeat across the upgrade would differ from its first copy |
| Charging the list's existing account for edits | A busy list's checkouts would get its edits refused |

The price, a nanosecond for each byte, is an estimate. An erase first had that price too. In the floods of every kind of call, a neighbour then waited up to 2.7 s behind
erases, and mostly under 0.7 s behind other calls, on a crowded machine. So an erase costs eight times as much.
