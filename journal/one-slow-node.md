# One slow node

## The question

In [the first run at full size](whole-peak.md#the-run-at-full-size), two groups of five nodes stayed overloaded for as long as the load lasted.
Their metrics show something that our first reading missed: some links carried 0.3 MB a second, where sound ones carried 4 to 8, and their senders dropped frames.

One machine does not show that. With 60% of one node's core taken away in bursts, that node shed its clients, but no link slowed.
So five machines at a third of the peak are to answer: what holds those links back, and does a group recover once that is cured?
