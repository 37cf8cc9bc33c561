# The repeat of a claim whose turn was given up ran again

Found by a model that read the code.

**How it showed.** A claim won one egg. Holes took its entry from every log, and the loss was accepted. Its repeat ran as a new claim, on whatever the list then had. A lookup said `not_found`.

**Cause.** Only ids that some log or row still named were barred.

**Fix.** A new lineage expires every id from before the damage was found or accepted, whichever came first. Ids that have an outcome still get it.

**Left.** An id that is dated later, by a fast clock, looks like a new one. To bar those would refuse the list's new claims for as long.

**Test.** `a_claim_whose_turn_is_given_up_does_not_run_again`.

**Cost.** An earlier request that had never run gets `id_expired` too. The simulator demanded an outcome or `not_found` for those, and either would be a guess. It now allows `id_expired` in such an object, and demands that it is final.
