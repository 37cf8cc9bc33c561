# `finalise` ended before the nodes had the format

A model testing the operator's tools found it.

**How it showed.** Right after the command, other regions answered `invalid` to `keep`, `expect` and `copies`, and said to finalise. One that was cut off then went on doing so.

**Cause.** The command waited for the members only after the first of its two changes of the map.

**Fix.** It waits for every member to go by the second map too, and otherwise exits with 1 and names those that do not. A second run waits in the same way.

**Test.** `finalising-01`.

**Cost.** One more survey of the members.
