# After an accepted loss, a copy that was ahead of every log forked the shard

Found twice by a model that recorded calls through `accept-loss`, on real processes.

**How it showed.** A minute after a true acceptance, up to a third of the lists differed between replicas. A new claim was told `lost` at one, and recorded as `won` at the others.
In one form a joining node had copied the lists before their seats lost their disks. In the other a survivor had fetched them for a session's token, with no leader in reach.

**Cause.** The shard elected a leader by its logs, and that leader gave out turns that the other copy had already taken. An equal turn passes for an equal state, so the copy skipped the new entries.

**Fix.** The first leader after a majority's loss catches up from every copy in reach, comparing every list, before it opens its term (`recovery/best_copies.rs`). It then [moves its log](log-began-again-below-a-copy.md), which makes each follower do the same from it.
So the claims in such a copy are kept too. A term counts as the first by its number: terms go on from the time of the loss.

My first form caught up only from a peer whose `copied` was beyond the log. That mended the joining node, but a fetch raises no `copied`. Its successor waited for ever for a replaced node that had erased its copy meanwhile, until a declined listing counted as an empty one.
The background comparison used to find the missing turn before the snapshot came, and called it a difference. It now leaves that to the snapshot for five seconds.
A story's claim was appended just after the move, while its coordinator still caught up, and named every region as unheard. So the leader also waits for its followers, for up to five seconds.
I first had replicas not call themselves settled meanwhile. That made seeds 2381 and 2834 settle too late, and was taken back.

**Tests.** `a_loss_in_the_middle_of_a_move_goes_on_from_the_successors_copy`, `the_first_leader_after_a_loss_goes_on_from_a_list_that_is_ahead_of_every_log`, `losses-03` and `losses-04`. The rule has no model yet.

**Cost.** After such a loss, claims resume only once the leader has listed the shard at each peer, and a majority has listed it at the leader. In the story that took 2 s. New ids are refused for a minute anyway.
For an hour after any accepted loss, a catch-up for a snapshot lists the whole shard.

**What is left,** by reading:

- A damaged leader gathers nothing, and a damaged or unreachable copy is not asked. Their repair compares only the lists that have holes.
- A leader that falls between opening its term and moving its log leaves followers without what it gathered.
- A replaced node erases its copy once a majority has its edits, and does not wait for them to have its turns.
- An uncommitted entry in the leader's own log still runs, even if a copy shows that its turn went otherwise. That belongs to the open bug of lost operations that run again.
