# Fifty thousand seeds

`trellis-sim --from 8300000 --seeds 50000` on `125bd2e8` failed 22. Any change to the store shifts the seeds, so replay them on that commit.
None has been traced, so each may be a fault of the store or of the simulator's demands.

| Failure | Seeds | What the first lines of the trace show |
|---|---|---|
| A timed claim did not expire | 8344529 | Holes in logs, and an accepted loss |
| A list shows a claim that nobody won | 8324723 | The same. 8113575 on `feea24e0` is of this kind, and half of a claim of several items |
| A damaged shard gave a wrong answer | 8301525 | Holes in logs and failed syncs. A read showed position 2, where 3 was due |
| A replica lacks an outcome | 8321788 | Holes in logs and stores |
| Replicas did not converge | 8343962 | A total loss |
| A token went back | 8344819 | One node and four restarts. The answer's turn is later, but the session's origins are gone from it |
| `id_expired` for a young edit | 8316048, 8324463, 8330530, 8344161, 8348572, 8349789 | All have clocks that leap |
| A needless `stale_token` | 8304885, 8316257 | |
| A healthy cluster did not settle | 8307510, 8308077, 8335680, 8344148 | |
| A majority did not order, or a node did not rejoin, in time | 8335633, 8308806 | |
| A healed cluster did not say what became of an id | 8335693 | |
| A healthy cluster left a region unheard | 8341332 | |

## What two earlier runs found

Two runs of 20,000 on earlier commits failed 3 and 8. Two of those were fixed, and most of the rest have shifted away untraced.

- **8118194.** The withdrawal of a tentative entry waited for a later retirement to be taken, and that waited for the withdrawal, until a timeout named a healthy region unheard.
  A leader now retires nothing behind an undecided entry. The seed passes, but no story pins it.
- **8208800.** An add was repeated after its id had grown old, under a token that named it, at a restarted replica that lacked it. That replica acknowledged it and stored nothing, and the
  only copy's disk was then lost. Such an add now gets `behind`. A repeated *removal* that its token names is still acknowledged on the strength of its first answer.
