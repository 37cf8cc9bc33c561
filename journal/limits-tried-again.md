# Trying to refute the limits again

A limit is true only if no answer, wait or refusal is right in both of its histories. A model that had not seen [the first weighing](limits.md) being made
tried each row of the fault model, and each exception to erasing. It went by reading, and built nothing. Of twenty, six stand.

The other fourteen could be avoided, in whole or in part. [A later review](review-of-losses.md) sorted those that were left. None of the ways below has been built yet, unless its own entry says so.

| Limit | Verdict | What was tried, or what would be right in both |
|---|---|---|
| `sync: all` misses a copy or snapshot | refuted in part | In `members-22` the former tenant is still a member, and visibly silent. Refuse `sync: all`, and flag backups, until it answers or is declared gone (`crates/replica/src/life/tenancy.rs`). That costs refusals whenever it is down. It stands for a removed node, or an image at the same address. |
| A foreign or void folder keeps its edits | refuted in part | It must take them behind the cut. But the histories part at the heal, so a folder from before this cluster's accepted loss could import itself, and report what it cannot judge (`crates/node/src/import/set_aside.rs`). Another cluster's folder may be a rehearsal, and still needs an operator. |
| `session_lost` for an edit on the wire | stands | `behind` would never end if the edit is gone. No wait outlasts every cut, and a fence destroys an acknowledged edit. `session_lost` is already a refusal, of that session alone, and ends if the edit arrives. |
| An undecided last entry stops the shard | refuted in part | A rejoining node learns its bar from a living peer that has the entry. That answer could carry a bounded tail of entries, stored before it counts (`crates/replica/src/life/rejoin.rs`). Committing them is right in both. It stands for longer tails, and where holes took every copy. |
| A claim in doubt holds its items | refuted in part | Blocking the items is right, but naming a holder is a guess: the test answers `lost to annie`, though Annie had lost to Bobby. Reserve them with no named holder, and refuse their claims until a release, checkout or expiry (`crates/lattice/src/list/restore.rs`). |
| Bad sectors stop the node | refuted | Only giving the rows up needs an operator. Leave that file untouched, keep trying it, and refuse only reads and claims that need it. Log new edits, and serve the other shards (`crates/storage/src/disk/unreadable.rs`). That is right whether or not the error passes. |
| Rot at a log's end, with no edit | refuted in part | Every commit already syncs `log/tail`. Store there where the last frame with an edit ends (`crates/storage/src/log/stripe.rs`). A hole beyond that took no edit, and needs no report. That takes no further sync. It stands if both copies of that slot rot too. |
| An unanswered edit is reported lost | stands | A record before the answer leaves the same gap. One after it lets a crash hide a true loss, and so would a client's receipt. Reporting a possible loss and refusing that list is already the safe answer in both. |
| All clocks were ahead | refuted in part | Stamps could follow a stored, shared clock that keeps its lead when the time falls back, so all lists stay in order (`crates/replica/src/host/expiry.rs`). Receipts and deadlines would need their own time. `id_expired` stands: exact ids grow for good, and a filter fills up. |
| A late edit miscounts a summed item | refuted | The count is unknowable, but the clash shows: the sum keeps its seal, and could keep the dots that its decreases awaited. On merging such an edit, put that item in doubt until a `set` or `remove` (`crates/lattice/src/items/doubt.rs`). Edits go on. Only a person ends that refusal. |
| A destroyed disk's repeat counts again | refuted | A merge spends a copy whose id is `Taken`, but counts one that is `Expired`, which an import holds back. Keep that row, and put its item in doubt until a `set` or `remove` (`crates/lattice/src/items/delta.rs`). Nothing is lost or counted twice. |
| An unknown copy's repeat counts again | refuted | The same doubt is right in both (`crates/lattice/src/items/delta.rs`), since a forgotten id stays `Expired` for good. "Over a minute" also overstates it: a list with room keeps a caller's id, whole or as a mark, for 31 days. The test itself skips to day 40. |
| A token has no room to name an edit | refuted in part | `behind` stands, since naming every edit grows through a whole cut. But the answer to another item's claim need not show a `list` that may be wrong. Give its outcome without the list, as `brief` does (`crates/replica/src/claims/coordinator.rs`). |
| An old disk cannot place a removal | stands | Naming the last few retirements in tokens only moves the pair to an older disk. A watermark of origins also covers edits that never spread. Showing or hiding the item is wrong in one history, and a read cannot leave one item open. |
| A removed item returns after `accept-loss` | refuted in part | No bounded record tells the two apart. But the edits in question are known: those of a copy from before a retirement, which the newer row lacks. Keep them, and put their items in doubt until a `set` or `remove` (`crates/replica/src/disk/salvage.rs`). Counting them is a guess. |
| An erase leaves edits that it did not see | stands | Behind a cut, an edit from before the erase looks like a fresh one from after it, which must be kept. Clocks cannot decide that. `sync: all` already offers the refusal. |
| An erase leaves the name, ids and positions | refuted in part | Ids and positions must stay, or a retry runs twice. No second history needs the name in clear for good: every request brings it, so a hash would do once the feed's day is over (`crates/lattice/src/key.rs`). Keeping it is a choice. |
| An erase leaves hashes for a while | stands | Without them, an erased removal cannot take a returning replica's add. Whatever recognises that add can also test a guess. A key helps only if it is kept off the disk, as with encrypted disks. |
| An erase misses backups, folders and damaged files | refuted in part | It stands for copies out of reach, and freed blocks. But a `*.damaged` file is on a connected node, which never reads it again. Delete it after an erase, once its rows are repaired or given up (`crates/storage/src/store/open.rs`, `crates/storage/src/log/recovery.rs`). |
| An erase needs room on the disk | stands | Overwriting in place can tear other lists' rows, and may itself need room. Dropping the shard and refilling it needs a peer with room, and all may be full. Waiting, with an alert, loses nothing. |
