# Restarts under load

## The question

At full size, a region's return from a power loss failed 5% of a run's calls, and an operation cost more after each restart.
One machine showed causes for both. It keeps its data in memory, so it cannot show a start from a cold disk, nor several workers on machines of their own.
Five machines at a third of the peak are to answer: does a group now stay within its CPU through a power loss, a long cut and a refill? And do a longer beat, or door threads sized by CPU time, leave it more room?
