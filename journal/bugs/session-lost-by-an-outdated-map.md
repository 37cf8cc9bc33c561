# A session was called lost though an unknown heir had its edit

Found by a model looking for other answers that go by one node's map, after [a claim had](claim-heard-a-replaced-node.md). It showed in a story, and was not run on real processes.

**How it showed.** An add had reached only west's new node when its own disk was emptied. A replica that had not heard of that node asked all the seats that it knew, west's old node among them, and said `session_lost`.

**Cause.** Answers to fetches name the seats' successors, so that an asker with an older map does not conclude too early. Once a successor had taken its seat, they named it no longer.

**Fix.** They also name each tenant that has a predecessor. An asker that knows no such node says `behind`. Earlier builds read the longer list in the same way, so no format changes.

**Test.** `a_session_is_not_lost_while_an_unknown_heir_has_its_edit`.

**Cost.** Up to two bytes for each such seat in an answer to a fetch.
