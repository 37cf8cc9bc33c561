# Messages in any order

Over TCP, a lane kept its order unless a route changed. Over QUIC, offers and reports are datagrams that overtake everything
and are sent twice, and edits keep only the order of their shard. The simulator reordered whole frames during some faults, and repeated nothing.

The feature `datagrams` now splits frames as the transport does, shuffles datagrams by up to 8 ms, and repeats one packet in twenty, on sound links too.
Its faults hold a stream up for each lost packet, and repeat packets up to 8 s later.

| What is repeated | Seeds | Failed |
|---|---|---|
| Every message | 600 | **76**, of which 9 had two winners and 19 two agreed states |
| Every message but `Offer` | 800 | 0 |

So the guess that the protocol takes any repeat was wrong. A witness judges an offer once. Given it again, it finds the turn held and says no, after its yes.
The coordinator then answers on the yes, while the leader amends the entry on the no. A no that is followed by a yes does the same.

| Option | |
|---|---|
| The witness repeats its first answer | Not built. It would have to remember every refusal, and every hold after its release, for as long as a copy may come |
| **The transport drops copies** | It must number its datagrams anyway, to join their parts. A frame is given to one connection, and no connection outlives a process |

The other rules that lean on order still have it, or only lose time without it:

| Rule | |
|---|---|
| A poll travels behind its pages or questions | Both are on the bulk stream |
| A baseline goes ahead of the message that names it | They share a lane and a shard, and no datagram names one |
| Progress follows the edits that it reports | They share a shard, and so a stream |
| A probe measures its lane's queue | It is on one of the lane's streams, which take turns |
| An offer follows the one that it builds on | If it overtakes, it is refused and takes the slow path |
| A heartbeat replaces the one before | An overtaken one is dropped |
