# Pages of the feed, and watches of many lists, escaped the account of memory

A model testing the guards found both.

- **Pages** (`guards-01`). The feed kept a shard's bytes but dropped their charge, and then wrote JSON of six times their length without asking for room. A page now carries its charge, and the JSON asks first.
- **Watches** (`guards-03`). A watch left its memory to the call that it belongs to, and one call opens a thousand. Each is now charged 4 KiB, about what it takes, with its name and token. If there is no room, the whole request gets `overloaded`.
  At first each was charged 6 KiB, and the room was checked before the charge. A model testing that fix found that the smallest node then let 1,000 in and ended 149 of them (`afterfix-12`).

The tests of memory had been written before either call, and knew only the older ones.
