# Some adds of a long item carried every origin

Found by `catch-up-02` in a full run of CI on `6152f31e`. Nothing was lost, and no answer was wrong.

**How it showed.** After 260 restarts a refill may move less than twice its earlier bytes. It moved 604,069 against 301,321. Of five more runs one failed too, and the others came to 1.91 to 1.95 times.
A build of the day before gave 1.92 and 1.97, and 3192f28e gave 1.68. So the case had been passing narrowly.

**Cause.** The case's 16 busy lists took 12.4 kB each in format 5, and 14 to 20 kB in format 6. The stored bytes of one showed eleven rows of 94 to 635 bytes among those of 27.
One add in 16 of a long item says what its replica had (`flow/seal.rs`), by a vector with every origin of the list. While restarts follow too closely for a retirement, each makes that vector longer.
The adds are chosen by their random ids, which is why the case failed only now and then.

| Option | Verdict |
|---|---|
| Compress the copies | Not tried. Both refills would shrink, and the lists would still grow |
| Give no vector that is long | Not tried. Such an item's edits would have no followers, so its seal would come only at the limit of its size, and cover the newest |
| Give a long vector more seldom | Taken. It is half as often from 64 origins, a third from 128, and so on. Below 64 nothing changes, and neither does the format |

**Cost.** On a list with that many origins an edit gains its followers later, so it is sealed later.

**Test.** Only `catch-up-02`, which without the fix fails about one run in five. [The runs with it](../last-checks.md#the-last-runs-of-ci).
