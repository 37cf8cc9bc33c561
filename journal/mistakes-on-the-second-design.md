# Planted mistakes and fuzzers on the second design

Neither had run since the lattice, the claims and the transport were replaced. CI only checks that the patches apply, and that the fuzzers compile.

## What the mistakes showed

Of 93 mistakes, 89 were caught at once. For four, the test that was meant to catch them passed, or there was none. No rule was broken in the store.

| Mistake | Why | Now |
|---|---|---|
| `count-answers-from-before-a-move` | Its story pauses the leader for 250 ms. Another seat now takes over in that time, and has the missing edit | The story is also told with Raft dropped during the pause |
| `take-one-word-for-two-disks` | The story's heir is still refilling, and so takes no word at all | A unit test |
| `vouch-for-any-heir` | It had no test | A unit test |
| `escape-a-removal-as-a-shadow` | The lattice's test of shadows passed without the rule, probably because its removal also names the edit | A test whose removal only covers the dot |

Three more were caught, but not by their own stories. Unit tests catch `found-with-a-hole` and `retire-what-not-all-have`.
The story of `trust-a-failed-sync` failed in none of its 8 tellings, and did within 40. It now has 64.

## Making the run cheap

The script ran every test for every mistake, at over ten minutes of CPU each.

| Change | Gain, on one core of a busy machine |
|---|---|
| Stop at the first failure, and begin with the tests whose comments name the mistake | 20 s to 2.5 minutes for each, nearly all of it the build |
| Then try one telling of each story, before eight | 30 s to 3.5 minutes for a mistake that no comment named. Some had been running for 14 |
| Run only the catching tests without a mistake, and not all | One whole run |

The script also took a mistake out by reversing its patch. Once, with changed context, that put a deleted line back 150 lines too early. It now keeps copies.

## What the fuzzers showed

Four targets are new: HTTP paths, imports, format 3 and a provider's keys. The target `object` could not be given over 255 bytes, and so no long list. Now it can.

There was one finding. A logged vote for a seat that does not exist stopped the node at its first claim, with an index out of bounds.
Only a record with a valid checksum could have it. Such a vote now names no leader.
