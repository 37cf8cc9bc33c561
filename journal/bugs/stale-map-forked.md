# A loss that was accepted by a stale map left two clusters

Status: fixed

## How it showed

East was cut off while the other four regions moved to new addresses. An operator at east took them for dead, gave them up,
started new machines and accepted the loss. After the heal both sides went on for good, and an item had a winner on each.

## Cause

A folder learns of a loss from a later map, and "later" meant a higher epoch. The four had counted more maps than east, so they
never asked for east's. Had east caught up, they would have taken a map in which their numbers might be other nodes'.

## Fix

- A loss takes the map's epoch to the time in microseconds, or a million ahead if that is more. Every map that was made without
  it is then older, and its folders are treated like any that were away. If both sides accept a loss, the later word wins,
  and the other side also drops the shards that only it gave up, since those have two histories too.
- A folder is refused if its number comes from such a map, and is free or another node's in the new one.
- `accept-loss` gives up no shard while a member that it can ask has a later map than the one that it goes by.
- The node that writes the next map reads the stored one first. It used to reckon the register's version from its own epoch, which
  after a loss could overwrite a map that it had not seen. This one was found by reading.

While the cut lasts, both sides still name winners. East sees exactly what it would see if the four were dead, and then the
operator's word must count. `accept-loss` says that claims may be won again. If each side has declared the other destroyed,
neither misses a neighbour, and they stay two clusters until an operator stops one. It is the same if the four really are destroyed, after
others took their seats beyond the cut. What is false then is the word that no copy is left.

So a mistaken word now stops a healthy majority at the heal. That is better than two clusters that both name winners for good, and
the folders keep their data: `docs/recovery.md` has the way back.

## Test

`tests/cases/members-16-a-stale-map-forks`, also with `SEEN=1`, the unit tests in `crates/map/src/loss.rs`, and the one in
`crates/node/src/membership/steward.rs`.

## Cost

After a loss, epochs have 16 digits, and a seat that has since moved takes 7 more bytes wherever its incarnation is named. The first
of a run of changes to the map takes one more ordered read. No format changes. Not measured.
