# A flapping relay outranked a link that had recovered

Found by seed 411005278 on `20a18e74`. Claims at one node wait, and nothing is lost.

**How it showed.** A node had a sound link to its leader, and all its other links flapped. For 15 s about half of the frames between the two were lost, and its claims got `unknown`.

**Cause,** by reading and by the story. The sound link had carried only heartbeats a moment before, and so was marked for 30 s. [A way that flaps is never marked](../flapping-ways-were-marked.md), and in `Rank::Searching` a mark counts before steadiness.
So the frames keep to the flapping relay until the mark expires.

**Left.** No fix was tried. `until_if_lossy` could cover unsteady ways too, so that a marked link gets another try after 5 s. Both ends would have to agree on what is unsteady.

**Test.** `known_issue_a_flapping_relay_yields_to_a_link_that_has_recovered`. Without its first line it passes.
