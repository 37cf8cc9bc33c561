# Counting a claim's bytes

`tombstones` counts what crosses the network during some claims, less the rate of an idle stretch, and allows 4,096 bytes a claim.
With four lists, bursts of other traffic failed it by chance. With twelve it was steady, but an excess on one list had to be three times as large to fail it:
25 to 41 KB, where it had been 8 to 14.

All figures are of a list's first claim, on a busy machine.

| Option | Result |
|---|---|
| The median of three groups of two | Failed three runs of six |
| Three groups of four. The first counts in whose window no leader moved and nothing was collected | In five runs, undisturbed windows gave 669 to 4,081 bytes. Once all three were disturbed, and the calmest gave 4,525. Both high figures were of fresh lists, which have no limit, but churned ones get the same noise |
| A story in the simulator | Not tried. It would be exact, but would not see what only real processes do |
| **The mean of twelve, and also the bytes of each shard's messages** | At most 2,043 bytes for churned lists in three runs, of 8,192 allowed. A shard with one list has about 750 |

The guess that handovers and collections explain all bursts was wrong: the 4,081 had neither. That burst was not traced.

A shard's count has no heartbeats or acknowledgements, and only a 32nd of the bursts, so nothing is subtracted. It leaves out the comparing of stores.
A shard whose log got other entries than the claims is left out too, since a collection carries the edits of some other list. That choice never looks at bytes.
An excess of 8 KB on any list that is counted now fails the test, and 342 of 348 shards' windows were counted.

A planted message of 9 KB on one list gave 10,331, while the mean stayed at 1,440.

The price is one addition for each message that a node receives, which was not timed.

## Just after the heal, with loss, and in format 5

Claims are counted again just after the heal, by the shards' messages alone and with no shard left out. That gave 1,636 and 1,723 bytes a claim.

The scenario had not hung at 0.1% loss. It ended in nine minutes with 50,000 edits on one list of each kind, and in seven and a half at CI's size. Four of those it waited for sizes that format 5 no longer reaches:

| At CI's size | Limit | Format 5 | Why | The check now |
|---|---|---|---|---|
| Items came and went | twice a fresh list | 12 times | 3 bytes for each [remembered id](remembering-ids.md) | Takes exactly those off, and finds 1.00 |
| One quantity changed | 16 KiB more | 25 KB beyond its ids | A decrease [names its session's unread increases](own-edits-as-spans.md). That is by reading, and was not measured apart | Allows for the most that those can take: 52 KB in all |

The second check is looser than it was.
