# Repairs that broke something else

A model that read the latest repairs, and tried them on real nodes, found these. Each case is expected to fail. The causes come from reading.
The changes behind the regressions stay, since the bugs that they ended left a removed add standing, stalled a node, or jammed an item's edits.

| Case | Regression? | Cause |
|---|---|---|
| `refix-80` | Yes | [A displaced decrease expects only its first 16 takers](bugs/carried-rows-grew-with-the-square.md) |
| `refix-86` | No | Retired origins use up the room that spares each origin's last edits from a sum |

No fix has been tried. [Two others](bugs/waiting-call-left-no-trace.md) are mended.

So are [`refix-83`](bugs/remove-after-a-repeated-claim.md), [`refix-84`](bugs/waiting-call-missed-the-queued-edit.md) and [`refix-85`](bugs/second-text-carried-answered-edits.md).
