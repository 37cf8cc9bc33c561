# A refill made its source shed its own clients

**Open.** A trial build showed the cause, and is no fix. First seen on 25 machines. A model testing the limits of load brought it down to four cores.

**How it shows.** West uses three quarters of its CPU. Central starts on an empty disk, and all clients stay in their regions.
West then sheds 19 to 27% of its own clients' calls, in three runs of three. After a restart of central on its own disk, it shed 1%.

**Cause.** It is the catch-up's rate: with a window of at most 32 objects, west shed nothing. Why the catch-up does not yield is read, and not proved.

- While clients are late, bulk frames get a 24th of the time. But the fetch of a cold list only parks a task in that slice. The list is read, decoded and encoded outside it.
- The asker's only signal is delay. A source that sheds keeps its queues short, so the window stays open.

**To try.** Charge a bulk fetch's load and answer to the bulk share. Have a source that sheds say so in its answers, and keep a window for each source.

**Test.** `catch-up-10`, which is run by hand: it sizes a node's CPU from the machine's speed, and needs four quiet cores. CI has no test of this.
