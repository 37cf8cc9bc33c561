# Fifty thousand seeds

`trellis-sim --from 8300000 --seeds 50000` on `125bd2e8` failed 22. Any change to the store shifts the seeds, so replay them on that commit.
The 15,000 from 8400000 failed 7 more there.

| Failure | Seeds | What the first lines of the trace show |
|---|---|---|
| A timed claim did not expire | 8344529 | Holes in logs, and an accepted loss |
| A list shows a claim that nobody won | 8324723 | The same. 8113575 on `feea24e0` is of this kind, and half of a claim of several items |
| A damaged shard gave a wrong answer | 8301525 | Holes in logs and failed syncs. A read showed position 2, where 3 was due |
| A replica lacks an outcome | 8321788 | Holes in logs and stores |
| Replicas did not converge | 8343962 | A total loss |
| A healthy cluster did not settle | 8308077 | |
| A majority did not order, or a node did not rejoin, in time | 8335633, 8308806 | |
| A healed cluster did not say what became of an id | 8335693 | |

## Those that need no accepted loss

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 8411684 | **A claim for 3 s ended after 0.35 s, under right clocks.** A link that lagged by 2.6 s made one clock look behind, so the others passed for a leap, and stamps kept to the slowest. The tolerance is a minute by default, but shrank with an outcome's life | It is always a minute | `links_that_lag_hold_back_no_stamp_…` |
| 8324463, 8330530, 8344161, 8348572, 8349789, 8412321 | [One id from clocks that were all ahead](bugs/watermark-stayed-in-the-future.md) made its list refuse right ones | Two gaps below the watermark | `a_list_takes_right_ids_after_…` |
| 8335680, 8344148, 8412676 | An heir rejoined on its last tenant's promises, and both restarted before it had the log. It then [counted as an empty disk](bugs/sound-newcomers-counted-as-harmed.md) | It stores how far that log must reach | `nor_does_it_if_the_last_tenant_restarts_too` |
| 8307510 | An heir could take its last tenant's log only after a copy of the shard that no store had, since that tenant's had rotted. It voted for no log without those entries | Without a leader, it pools them as fragments | `entries_that_the_heir_cannot_take_yet_…` |
| 8304885, 8316257 | A brief claim was offered twice, and the leader answered the second offer from the record. The first answer so got a repeat's token, which had not seen the item | An outcome that may be the request's own gives a first answer | `a_brief_claim_that_was_offered_twice_…` |
| 8341332 | A repeat reached the leader before the confirmation of a claim that was already answered. The leader settled it, with three regions unheard | Only the first coordinator's silence or its next offer settles it. A quick repeat after its crash waits up to 0.5 s longer | `a_repeat_that_overtakes_the_confirmation_…` |
| 8316048, 8410424, 8412274 | The simulator. All clocks were ahead, and the id was old by them | It takes that for the time | |
| 8344819 | The simulator [missed a turn](bugs/simulator-missed-a-turn.md) of a node alone, which replayed it from its log and evicted the list in one step | It reads the log | |

8410424, 8412274, 8412321 and 8412676 were placed by their traces, and not replayed with the fixes.
Each test but the two unit tests was seen to fail without its fix. 8307510, 8316048 and 8344819 are clean on the old commit with their fixes alone.

## After those fixes

The 57,000 seeds from 8420000 ran on five successive builds, the last of them `b2fef51c`. Five failed, none of them among the last 16,500.
The other builds were rebased before they were merged, so these seeds may have shifted.

| Seeds | Cause | Fix |
|---|---|---|
| 8440958 | A node freed its log once a second, first at its start. So one that never ran for a second freed nothing | In its first second, it looks at every tick |
| 8441040 | The checker. A session had an edit only from a `stale_token`, let go of it by a resend, read, and resent again. The read was taken to have shown that edit | A read keeps only what the resend before it had kept, and what it shows itself |
| 8426046 | A replica lacked an outcome, after holes in logs. That was before [the fixes for holes](bugs/five-seeds-with-holes.md) | Not traced |
| 8454538 | Of three regions, one founder crashed before the first entry. With a hole in its log it counts as empty, and a second log had lost its end. So the shard waits for `accept-loss` | Open |
| 8460214 | Of three regions, one had lost its disk and was not declared destroyed. Another's heir had a copy and its last tenant's vouched promises, but had not been filled when it got the seat. It is filled only once it has rejoined, and takes no word until it is filled | Open |

Seed 8404250 on `125bd2e8` gave `id_expired` to a young edit that was resent, at a node whose wall clock was ahead and whose monotonic clock had just leapt.
Such a resend now goes by the time of stamps, which follows no disputed leap. That has no test, and is not known to mend this seed.

## What two earlier runs found

Two runs of 20,000 on earlier commits failed 3 and 8. Two of those were fixed, and most of the rest have shifted away untraced.

- **8118194.** The withdrawal of a tentative entry waited for a later retirement to be taken, and that waited for the withdrawal, until a timeout named a healthy region unheard.
  A leader now retires nothing behind an undecided entry. `a_retirement_that_falls_due_holds_up_no_withdrawal` pins that, and the story after it the same for an entry with a long delta.
- **8208800.** An add was repeated after its id had grown old, under a token that named it, at a restarted replica that lacked it. That replica acknowledged it and stored nothing, and the
  only copy's disk was then lost. Such an add now gets `behind`. A repeated removal [had the same fault](bugs/repeated-removal-was-not-stored.md).

## Seed 1404: a fault of the checker

On `d6e4a869`, a session removed an item under a token that covered an add, but had no room to name it. The add was then sent again elsewhere. The session dropped its token, read that second copy, and repeated its removal.
A repeat changes nothing, and the second copy [may show until the copies meet](../docs/faults.md#what-no-store-can-tell). But both attempts knew the add, so the checker took it to be gone.

It now demands that only if the repeat's token still covers the copy that the first attempt saw. Our first guess was that a resend had let go of that copy. That has the same effect, and one story covers both.

## On 56d4c50a

`trellis-sim --from 8600000 --seeds 50000` failed 11. None has been traced, so each may be a fault of the store or of a check.

| Failure | Seeds | What the trace shows at a glance |
|---|---|---|
| A removed item or field shows | 8635635, 8610738 | The first has no harm to disks. The second has rot and old disks |
| A decrease took from an increase that it had no claim on | 8631925 | Moves, in three regions |
| A replica took two different edits under one number | 8605949 | The client had sent them to two nodes, and repeated one after the ids' life of 2 s |
| Replicas did not converge | 8620736 | Rot, and a total loss |
| A token went back | 8607406 | Holes in stores |
| A needless `stale_token` | 8616372 | Wrong clocks on devices |
| A healed cluster said `id_expired` of an id | 8616941, 8633866 | Holes in logs, as in [an earlier seed](bugs/five-seeds-with-holes.md) |
| A catch-up did not end | 8635506 | A narrow bulk lane |
| A healthy cluster did not settle | 8635960 | |
