# Which of two concurrent puts shows

**The problem.** A put went above all that its replica had. So its repeat at another replica ranked lower, and [changed the field](bugs/repeat-of-a-put-changed-the-field.md).
The same rule let a server without tokens rewrite a field, and that had to go on working. Its old texts [filled the list](bugs/hidden-puts-filled-a-list.md).

**No replica can have a say.** Take Bob's put, and two copies of Ann's. A replica that has Bob's and either copy must show the same once it gets the other. So both copies fare alike against Bob's, wherever each was taken.
That leaves only what the request has.

These were weighed by reasoning. Only the last was built.

| Rank by | Why not |
|---|---|
| The highest copy | A late repeat would hide a later put |
| The replica, for a put without `only_seen`, which takes what would hide it | A first try can be held up, or repeated as it was, and would then take a later put that it never saw |
| The token's clock, and then the id | A server without tokens could never again rewrite a field that an app had written |
| The id's time, as the row's place | It needs no format. But places raise the list's clock, which every token carries, and one id from the far future would use the places up |
| **The first 12 bytes of the id** | Chosen. They have the time, and the counter that many generators put after it |

**The price is that a caller's clock now has a say,** which the guarantees had ruled out. A model testing the fix showed a put from a day ahead hiding later ones that had `only_seen` and no token.
To refuse or demote an id that is ahead would go by the node's clock, so copies could again fare differently. It was not built. A put without `only_seen` is told, and one that has seen the other replaces it.

**Hidden puts are kept.** One shows again if someone removes the later ones without having seen it. To drop all but the newest 256 would let a server without tokens run for ever, but would change an answer in that rare case.
So they only stop counting against what shows, and the put that finds no room is told to come with a fresh token. That is the very put that got `too_large` before.
