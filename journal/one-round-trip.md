# Claims in one round trip

## The problem

A claim that hears from every region cannot beat one round trip to the farthest: 150 ms. Gathering and then committing
takes two or three. The slowest 1% is what counts, so a shortcut must work for more than 99% of claims, from any region,
also for a shopper who adds an item and claims it at once, or claims several in a row.

## The options

| Design | Network time at p99, by arithmetic on the round trips | |
|---|---|---|
| The leader gathers, then commits | 430 ms | not built |
| **Plain:** the asker starts the gather, replies go to the leader | 245–310 ms, by the leader's region | built; it is the fallback |
| **A:** a leader in the list's home region, gathering beside the commit | 270 ms | **not built** |
| **B:** the gather doubles as a witness round (after CURP, NSDI 2019) | 150 ms | built, and kept |

We did not build A, although we had meant to build both. One claim in twenty is made away from its list's home and must
travel there first, so A's p99 is no better than the plain path's whatever its constant factors, and it needs lists to
have homes. The comparison below is therefore B against the plain path.

## What we changed in B

- **Four witnesses of five, named in the offer**, not all five. The offer names everyone who is well, so a healthy
  cluster still hears from all, and with a node or a region down claims stay at one round trip. Recovery takes every offer
  that no answering witness lacks; any two sets of four and any majority share a seat, so no two rivals pass.
- **Reports go to the leader as well as the asker.** The first plan had the asker confirm or withdraw, which makes a lost
  race cost 360 ms. With three more small messages the leader learns of a refusal itself, and the same reports are the
  plain path's gather. There is one flow of messages, not two.
- **A witness speaks only for what no other witness will.** An edit from a third region that has reached one witness and
  not the asker is that region's to report.
- **Offers chain**, also across askers, since every replica holds the one before. Two claims collide only if they are
  within a one-way delay of each other, in different regions.
- **A hot list stops bidding** while any of its asker's operations is on the plain path, and the leader batches them.

Where the leader sits turned out to matter little (a wrong guess: we had planned to keep all leaders central). So leaders
are spread evenly, and losing a region costs a fifth of them.

[Model checking](model-checking.md) and a reading of the code found six holes in the first version of these rules, one of
which could lose an answered claim.

