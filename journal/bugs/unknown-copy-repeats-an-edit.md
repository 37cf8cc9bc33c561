# A second machine on a node's folder made an edit count twice

Status: a limit, which [the faults page](../../docs/faults.md#lists-and-tokens-are-bounded) names.

## How it showed

`trellis-sim --seed 20114 --with total-loss` on `d009ca8` broke `removals_hold`. A copy of west's folder ran behind a cut, beside the real west, and took a repeat of an add.
The cluster removed the add. It knew nothing of the copy, so its cut did not wait for that, and it forgot the add once the id was old. At the heal the add showed again.

## The two histories

In both, the copy takes add A behind a cut, and the cluster takes an add of the same item and millisecond, removes it, and forgets it.

1. The cluster's add was A. After the heal the item must stay away.
2. The cluster's add was another. A was acknowledged and has one copy, so it must show.

Just before the heal, every replica has the same bytes in both. `limit_the_repeat_of_a_forgotten_add_at_an_unknown_copy_looks_like_an_add_that_only_it_has` compares them.

## The options

- Drop what such a copy brings from below the watermark. That loses an acknowledged edit in the second history.
- Let the copy refuse. To itself it is a restarted node behind a cut, which must take edits, and A's id is young when it comes.
- Keep ids for longer. Nobody knows that the copy runs, so any term can be outlasted. For good, that is 8 bytes an edit, or 200 GB a day at the peak, on every region.
- **Chosen:** the edit counts. An item that comes back can be removed, and a lost one cannot be noticed.

## Other seeds of that run

With `log-holes,backups`, 30028 and 30442 broke `outcomes_never_change` after `accept-loss`, and 30406 reported a loss though none had happened.
