# After an accepted loss, a lost operation ran again from a stale log

**Open. No fix has been tried.** Found by a model testing the core, first in a recorded load, where 12 answers were wrong.

**How it shows.** A call reaches a leader that has just been cut off, and gets `unknown`. It is sent again under its id at the majority, and gets an outcome.
The majority's disks are then destroyed, and the loss is accepted. The id now has another outcome: a claim that was `lost` is `won`, and a checkout comes through the feed under a second stamp.
In 23 runs, 22 to 48 of 48 ids changed. If the first attempts come only once the minority refuses them, all get `id_expired`, as they should.

**Cause** (read; the control bears it out). The deposed leader's log ends in entries that were never committed, and that a later term had superseded.
After the acceptance it is the best log left, so it wins the election, and `Open` commits its tail. The bar on old ids, `is_from_before_loss`, is asked only for new offers, and never for entries that are in a log already.

A second way in was seen once in a record, and has no test. The survivors had a committed tentative entry, whose withdrawal was only on the destroyed disks. `Open` confirmed it, and a `take` changed its amount.

**To try.** When a shard gives up a majority's history, treat the entries beyond the highest commit that a survivor knows, and the undecided tentative ones, as stranded entries with lost outcomes.

**Test.** `runbook-10`, which is expected to fail. Its calls must come before the cut is noticed, so it heals and cuts again until they all do.
