# A rescue dropped the edits of a joined token

Status: fixed from format 7 on. Found by a model that held a record of calls under faults against the promises.

## How it showed

Ann added milk behind a cut. Bob joined her token, added eggs, and sent that add again at the majority with `answered`. His read and his checkout there then lacked the milk, with no error.

## Cause

A resend let go of every dot that the token needed, but for those that it had read. Ann's edit had been *made* under the joined token, and so passed for one of Bob's, which he would resend.

## Fix

No node can tell Bob's join of Ann's token from Ann's own. So a resend lets go of a made edit only on proof (`crates/lattice/src/token/rescue.rs`): the request encloses its run, or it has been resent to this replica.
A `saw.` or `made.` part needs nothing, so its edits are not among those. They count as others' once a read has shown them.

| Option | What goes wrong |
|---|---|
| Take a token's made edits to be those that it has seen | A `needs.` part has seen none. A read also sees the empty changes of repeats, which no run names |
| Let a `needs.` part count its edits as others' | That is a vector. An outbox's session would need the unread edits between its own, and stay stranded |
| Let go only of the runs that a request encloses | A client that resends in order without them, as it may, would stay stranded |
| **Keep the made edits as spans, and let the replica remember the runs that were resent** | See the cost |

## Test

`tests/cases/tokens-04`, also with `NEEDS=1`, and the tests of a rescue in `crates/lattice/tests/lattice/failovers.rs`.

## Cost

- An edit's answer has no more bytes if it is the session's only edit that may not have spread. Otherwise it has about 8, and 2 to 4 for each interruption by another's edit.
- A token keeps 256 such spans. A session whose edits behind a cut were interrupted more often needs the edits between the oldest, and stays stranded until the cut heals. It used to be rescued, and a model testing this fix reported that (`known_issue_a_rescue_lets_go`).
  Two ways out were tried on paper. A count or a sum of hashes of the melted edits does not survive a join of concurrent answers. Letting go of the melted span whenever the enclosed runs reach it brings the wrong answer back.
- A client that encloses no runs must resend every edit, in order, to one node. If that node forgets the list meanwhile, the client must send them once more.
