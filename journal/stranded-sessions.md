# Requests that need what a replica lacks

2027-01-04.

## A token that nobody can cover

A region takes edits and goes dark, and its shoppers move on. Each of their requests must find out whether some peer
has those edits, and did so by fetching the list from all of them.

| Design | |
|---|---|
| Decide from the peers' progress reports | Free, but they are a second old and leave out edits that came ahead of their stream, so `behind` would be a guess. |
| Remember for a while that nobody had it | Two million sessions are each on a list of their own, so it would seldom hit. And a session may just have read it at a peer. |
| **Ask for the version vector, and fetch only from a peer that helps** | Exact. Four small messages each way, whatever the list's size. |

Only the last was built (`spread/survey.rs`). It costs a second round trip when a peer does help, so it is used only
when the missing edit's node is out of reach.

## A node that is refilling

It fetched a list on first use, and then took it for current. But it misses its peers' changes until the refill ends,
so reads were seconds old. Now such a fetch counts for half a second, and the nearest full replica renews it.
Passing the read on would cost about the same, but would not show an edit just made at this node.

An answer from another node that is refilling proves nothing, unless all have answered. And whether a disk has ever
been full is stored, or a restart in mid-refill would pass for an ordinary one.
