# Dead machines could not be given up

Status: fixed

## How it showed

Two of a shard's three machines were gone for good, with their addresses. `node remove --destroyed` refused until they
were brought back, and `accept-loss` refused until they were removed. If that shard stored the map, no new machine could
enter either.

## Cause

The check that a removal costs no majority also applied to disks that were gone already. And a destroyed node stays a
member until its successor has settled, which here takes the accepted loss, for which every member had to answer.
A machine at a new address needed a new number, which only a majority of the map's shard can give.

## Fix

A removal with `--destroyed` skips that check, and `accept-loss` does not ask a destroyed node. The successors take the
seats, and still order nothing until the loss is accepted.

If the map's shard has no majority, the node that gets that command cannot change the map, and does not try. It lets
one empty folder of that name take the old number instead, at any address. That is the same as an empty disk at the old
address which then moves, so no rule of the protocol changes. That node's map [may be stale](stale-map-forked.md). The word lapses when the old node
is heard, when the map changes, and at a restart. `accept-loss` finds such nodes where they last said that they were.

Each node keeps that word for itself. If two are given it, two new machines can take one number. On real processes that stopped claims
while both ran, and gave no second winner.

A node that the map had already removed cannot be replaced in this way. If its seats had yet to pass on when the map
lost its majority, a restore remains.

## Test

`tests/cases/members-08-no-way-to-give-up-dead-machines`, also with `MAP=1`, and
`new_machines_take_the_place_of_most_regions_only_on_an_operators_word`.

## Cost

`--destroyed` is now taken at its word for most replicas of a shard too. `GET /v1/cluster` has the fields `destroyed` and
`seen_at` for each member, and the answer to an inquiry has one more.
