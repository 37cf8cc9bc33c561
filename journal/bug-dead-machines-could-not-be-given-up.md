# Dead machines could not be given up

Status: open in part

## How it showed

Two of a shard's three machines were gone for good, with their addresses. `node remove --destroyed` refused until they
were brought back, and `accept-loss` refused until they were removed.

## Cause

The check that a removal costs no majority also applied to disks that were gone already. And a destroyed node stays a
member until its successor has settled, which here takes the accepted loss, for which every member had to answer.

## Fix

A removal with `--destroyed` skips that check, and `accept-loss` does not ask a destroyed node. The successors take the
seats, and still order nothing until the loss is accepted. This needs a majority for the map's own shard; without one,
empty machines at the old addresses or a restore remain the only ways.

## Test

`tests/cases/members-08-no-way-to-give-up-dead-machines`. With `MAP=1` it shows what is open, and is expected to fail.

## Cost

`--destroyed` is now taken at its word for most replicas of a shard too. `GET /v1/cluster` has a field `destroyed` for
each member.
