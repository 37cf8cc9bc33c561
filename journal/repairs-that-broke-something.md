# Repairs that broke something else

A model that read the latest repairs, and tried them on real nodes, found these. Each case is expected to fail. The causes come from reading.
The changes behind the regressions stay, since the bugs that they ended left a removed add standing, stalled a node, or jammed an item's edits.

| Case | Regression? | Cause |
|---|---|---|
| `refix-84` | No | Such a call's first copy cannot name the queued edit, which has no id yet |
| `refix-83` | No | The guard of `refix-65` covers only a claim that the library itself has repeated |
| `refix-80` | Yes | [A displaced decrease expects only its first 16 takers](bug-carried-rows-grew-with-the-square.md) |
| `refix-85` | Yes | A text that is prepared again takes over its whole chain, answered edits too |
| `refix-86` | No | Retired origins use up the room that spares each origin's last edits from a sum |

No fix has been tried. [Two others](bug-waiting-call-left-no-trace.md) are mended.
