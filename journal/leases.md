# Ending what is open under a credential

**The problem.** A credential was judged when a request came. So an admin's parked request [outlived it](bugs/ended-admin-kept-its-open-requests.md), and so did
[the memory of idle pipelines](bugs/ended-credential-kept-its-household-out.md). A fix for each route would miss the next route.

**The design** has two parts. Nothing is done under an ended credential: the door judges each operation, and all other routes are judged before each poll.
And nothing is kept: each call holds a `Lease`, and the connection's watchdog, which woke every 2.5 s already, reviews them.

These were weighed on paper, and none was measured:

| Option | Why not |
|---|---|
| An extractor for admins' bodies | A new route could leave it out, and it would not stop a copy that is under way |
| Judging operations at each poll too | An edit that was taken would be answered `unauthenticated`, which tells its client that it never ran |
| A timer in each call | 50,000 watches would wake 10,000 times a second |
| Closing the connection at once | A gateway's carries other households, and a client that renews would have calls in doubt at every expiry |
| Aborting the call's task in HTTP/2 | Hyper's task ends once the last piece is queued. Only the connection's end frees a piece that is not read |

**A wrong guess.** The first draft reviewed leases by the system's clock. The door goes by the regions' vote, so a node with a wrong clock would have ended good calls.
