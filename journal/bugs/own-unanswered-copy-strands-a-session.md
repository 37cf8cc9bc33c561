# A session that has read its own unanswered copy stays stranded

Status: open. It was found by the seeded schedules.

**How it showed.** West takes an add behind a cut, and the answer is lost. The session reads the list there, and later settles the add at the majority. Its claims get `session_unreachable` until the heal.

**Cause.** The list's token has that copy as another's edit. Only west's answer could tell the majority which edit it is.

**Fix.** None was tried. The library could ask west again, but only while west is in reach.

**Test.** `sessions-13`, which is expected to fail. `sessions-10` demands no rescue of such a session.

**Cost.** No answer is wrong.
