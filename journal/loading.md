# A load reads every region first

**The problem.** `trellis load` sent each quantity as a `set` from a new session, on the guess that a `set` can be repeated at will. It cannot: it replaces only what it has seen.
Behind a partition it [added to other edits](bugs/load-added-to-unseen-edits.md), and a stopped run's sets [showed again after a checkout](bugs/load-counted-lines-twice.md). Both exited with 0.

| Option | |
|---|---|
| Name each batch by a hash of the file and its line | Not built. It makes a second run a repeat of the first, but does nothing for a corrected file or for shoppers' edits. And a file that is loaded again on purpose would change nothing |
| Compare all replicas once, at the start | Not built. It would cost nothing for each list, but takes an admin's credential, and a region may fall behind during a long load |
| An ordered read of each list that hears every region | Chosen |

The session of that read has seen every acknowledged edit, so its sets replace them all. It sends only what differs, and a second run sends nothing.
A second ordered read shows that the edits are agreed, and names whatever was changed meanwhile. It does not send again: after a shopper's checkout that would count the line twice.

**What it costs.** A load stops while a region is away. Each list takes two ordered reads, so 1,024 lists are under way at once, where 256 were.
20,000 short lists, into three regions 60 ms apart on four busy cores, took 7.1 and 6.9 s, against 2.2 and 2.7 s before.
