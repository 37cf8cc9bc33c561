# A long message crawled, since dropped pages never narrowed its window

The simulator found it: seed 140006058 on `7b1b53bb`.

**How it showed.** Two regions of three had a sound link, and answered `unknown` for over ten seconds. A list of 31 KB took five seconds to cross, and its Raft entry as long.

**Cause.** A sender drops the requests for pages that would not fit in its queue. In this seed three fitted. The receiver widened its window with each page that came, and never narrowed it for one that did not.
So it asked for all that it lacked at once, got three, and waited for a poll to learn of the rest.

**Fix.** A poll that finds pages lost puts the window back to its first size (`host/paging/download.rs`).

**Test.** `a_long_list_crosses_though_its_sender_has_room_for_few_pages`. It needs a far shorter queue than a real node has, and was not tried on one.

**Cost.** After a lost page, a transfer takes five round trips to reach its widest window again.
