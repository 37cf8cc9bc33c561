# Seeds in which a healthy cluster did not settle

The simulator found them. None loses data or answers wrongly. The stories are in `crates/sim/tests/bugs`.

## 92000661 on `93e9cec9`: the simulator's fault

The only node that had learnt the latest map was put back to a snapshot, and a power cut then stopped the map's own shard until `vouch`.
The simulator's operator looked only at nodes with the latest map, and so never spoke. It now looks at any node that knows of its own seat, as `trellis status` does.

`words_end_the_wait_though_the_latest_map_is_only_in_its_register`

## 92003583 on `93e9cec9`: fixed

See [a seat that passed twice](bugs/seat-that-passed-twice-counted-as-empty.md).

## 91012942 on `0a842926`: a majority in doubt

Of three regions, one had an empty disk. In another, a copy of an heir's folder ran before the heir had counted, and both began a life under one number. The heir then cannot tell what the copy has promised.
Two disks of three show that they may have forgotten, so the shard waits for `accept-loss`, as it still does.

`limit_it_takes_an_accepted_loss_if_a_copy_of_that_heirs_folder_has_run_too`. Its control needs only words.

## 91030698 on `0a842926`: fixed

Three nodes of five had damage, but only two in each shard. Damage in one shard refused a word for all of a node's, so each shard waited for the other.
A node now takes a word if a sound shard waits, and all that the others show is rot in the store, which is no sign of an old disk (`ShardStatus::take_a_word`). A hole in the log still refuses it, since all shards share that.
At first, rot in a seat that had never been filled refused it too, which seed 3749 on `bc653b16` showed under a stricter operator.

`words_are_enough_beside_damage_in_different_shards`

## 8635506 on `0a842926`: open

A list had edits of some 250 lives when a replica was emptied, so its version vector took 2.5 KB. The lives were not retired during the refill, and every entry of the list carried that vector.
Under the simulator's tiny limits that was an entry every 1.4 s, or 1,840 bytes a second, on a lane of 1,679. The entries queued up, and the refill never reached the log's end.
Real limits make far fewer entries. A fix would abridge the vector in entries, which changes their format. It was not tried.

`known_issue_a_refill_over_a_narrow_link_ends_after_hundreds_of_restarts`. Its control has five.

## 95100040 `--with overload,datagrams` on `48923164`: the simulator's fault

A replaced node and its replacement swapped machines, and the replacement lost its folder. It asked for its name from an address which that name had left, and was told that an operator must allow that.
The simulator's operator heeded a refusal only at a machine's first try, which had met an older map. It now does as the refusal says. This one has no story.

## 4200669 `--with holes,log-holes,wrong-devices,total-loss` on `395e1846`: open

A loss was accepted 11 s before the simulator's deadline. The shard ordered again, but one replica with ten holes was still paging through its peers' names, a few at a time under the tiny limits. It was making progress. This one has no story.

## 3959 on `bc653b16`: open

A bare majority did not order in time, since one of the three was still copying a list. It asked for some 15 pages at once, and got about eight a second. The seed has tiny limits and short queues. It was not traced further, and has no story.

On `7b1b53bb`, 3959 and 4200669 are both clean. That shows no fix, since a seed means something only on its own commit. Neither was traced.
