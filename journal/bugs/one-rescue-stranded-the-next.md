# One session's rescue stranded the next

Status: fixed. No release had it. Found by a model testing [the fix for joined tokens](rescue-dropped-a-joined-tokens-edit.md).

**How it showed.** Two clients that enclose no runs had 150 interrupted edits each behind a cut. After the first was rescued, the second stayed stranded, however often it sent its edits.

**Cause.** The replica remembered 256 resent runs for all sessions together, and kept those with the highest dots.

**Fix.** It remembers 4,096, and then forgets all. So a second try always finds room.

**Cost.** Up to 100 KB for a list that is in memory and has had that many resends. The cache does not count it.

**Test.** `no_rescue_keeps_another_session_stranded`.
