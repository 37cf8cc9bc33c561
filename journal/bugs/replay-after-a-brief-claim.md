# A replayed remove took what a brief claim had told, and the guard refused too much

Status: fixed from format 5 on. It was found by a model testing the libraries.

## How it showed

A `remove` under a stored id and token took a later add after a `brief` claim, or through `prepare`. A handler that read first got `stale_token` for an add that came after its read.

## Cause

[The guard](replay-after-a-read-took-later-adds.md) acted only on calls, and only after a list. It dropped `only_seen`, so the node compared the stored sight with all that it had.

## Fix

The edit carries both sights: the stored one, and the session's latest behind `maybe.`. The node binds it to the first, and says `stale_token` only if an edit that just the second has seen changes the result.
Since that is exact, it can apply after any answer that widens the sight, and to texts. A plain decrease that went again with the node's token is such an answer too.
`prepare` under an id whose first copy is known now gives that copy.

An attack on this found two jams. A text that got `stale_token` kept its item's later texts `behind`, so those now carry it.
A first copy that another session had made lacked the calls that it names. The new text now takes those from the client's first copies.

## Test

`devices-20`, `afterfix-56`, `replays-01`, `refix-61` and `refix-62`.

## Cost

If the handler's read did show the other's add, it is still refused: those are [the two histories](../sealed-edits-in-libraries.md#what-no-library-can-tell-apart).
Such an edit was sure only of its session's last 256 edits of the item, and was refused beyond those (`refix-66:ADDS=300`). A resumed session now keeps 10,000, and has a node join all but the last 256. `prepare` cannot ask a node, so there the bound stays.
The conformance table prepared under an id from before its session, and demanded the session's own token. It now draws that id afterwards, as it did for calls.
