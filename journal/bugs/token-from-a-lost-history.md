# A token from before an accepted loss took later adds, or waited for ever

Found by a model testing the operator's tools.

**How it showed.** Ann read a list that had retired some origins. A loss took it back to before that. Bob added milk and claimed tea, and Ann's `remove` under her old token took his milk. Her reads got `behind` for good.

**Cause.** A token names all retired edits by a count of retirements, and that count goes back in a loss. A token with a higher one passed for having seen all that was agreed. The search for a session's lost edits looked only at its dots.

**Fix.** In format 5 a shard stores the Unix millisecond of its latest accepted loss, and later retirements are numbered from there (`repair/given_up.rs`). So no number is used twice.
A lower number that no replica has reached is of the lost history, and gets `session_lost`. An edit that takes something away waits for that verdict.

| Not built | Why |
|---|---|
| Seal such tokens with the map's last loss | It ends sessions that have lost nothing, and rot leaves no mark in the map |
| Compare lineages | A list that is lost with most disks, or with its name, begins none |

**Tests.** `runbook-02` and `runbook-03`.

**Cost.** A replica that has agreed on edits and lacks a retirement from before a loss answers `behind` to a removal under a token that names it, until it has heard every peer. A model testing the fix showed that this lasted through any cut (`refix-20`), so a list that has taken a step since the loss now says `session_lost` by itself. Before that step it cannot: the retirement may have survived at a peer that is away, and `session_lost` would then be wrong. From format 6 on, [an epoch](../epochs.md) ends that wait.
The list's next retirement at first [hid the loss again](next-retirement-hid-a-lost-one.md).
