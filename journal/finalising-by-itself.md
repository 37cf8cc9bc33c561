# Finalising by itself

**The problem.** Most fixes of a format take effect only once it is finalised. An operator who rolled out the new build and forgot the last command kept every old wrong answer, with nothing but a line in `status`.

**The choice.** The cluster finalises once every member has run the new build for `finalise_after_s`, a day by default. Each node counts its own time by its uptime, and notes it in its folder once a minute.
It adds what is left to its answers to inquiries, after the bytes that older builds read. The nodes that store the map ask all members once a minute when their own time is up, and then do what `trellis finalise` does.

Only this was built. The others were turned down on paper:

| Option | Why not |
|---|---|
| A time in the map | An old build drops what it does not know when it writes the next map, and one wrong clock could close the way back at once |
| Uptime alone | A large cluster, or one that restarts nightly, would never have a day with no restart |
| One node watches the others for a day | Its own restarts begin the count again, and it cannot know of a hold |
| A command that holds it off | It must be stored somewhere that old builds leave alone and empty folders get. A setting is already so, and any one member's counts |

**Every error only delays it.** An old build leaves the note as it is, so the node cannot see that it was rolled back. It begins again if the note is over ten minutes old or from the future, which covers that, a long absence and a clock that was set.
A rollback of under ten minutes is not noticed, and the member has then still run a build with the format for a day in all.

**What it costs.** The old build refuses a config with the new setting, so an operator who has held it off must take that out to go back. A member on an empty folder delays it by a day.
