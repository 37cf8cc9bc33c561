# Hot lists made other lists' claims time out

Status: fixed, though other lists are still slow meanwhile. It was seen only on machines with far more work than cores.

## How it showed

Ten hot lists took 1,600 claims a second between them, on 15 nodes of one worker each. For about 40 s after one of their leaders came back from 45 s of
isolation, over 1% of the claims on ordinary lists timed out.

## Cause

Found in part. The return of the leader does not seem to be it:

- With that load, that cut and 100 ordinary claims a second, no claim timed out in the 50 s after the heal, in one run on `57ba3db` and one on a later build.
- With ten generators of `trellis bench` sharing two or three cores with the nodes, most ordinary claims failed, and before any fault. Four such lists on five
  nodes did the same to `57ba3db` and to the later build, side by side. The benchmark's checks found no wrong answer, and the replicas were alike afterwards.

A worker sheds by how long requests wait to be taken in. Most of a claim's work comes later and at other nodes, and nothing looks at how long that takes.
The claims that are under way have a fair share for each list only once they fill half their places, which can be 32,768. Slow nodes time out long before that.

Five nodes were run on one core, at a low priority beside a busy loop, while ten lists each kept hundreds of claims under way. With 3,000 in all, none was shed,
and the median wait of other lists' claims rose from 0.09 to 1.2 s. With 6,000 and a still lower priority, 2,523 timed out and only 571 were shed. Each was one run.

## Fix

Once quiet lists have had answers after over a second, and have kept getting such for half a second, a busy list whose answers are as slow gets a window.
Each slow answer sets that to half of what is under way, but to no less than 16, and prompt ones widen it by a quarter in each round trip. An election's slow answers come all at once, and so start nothing.

Five nodes shared one core, and ten lists asked for 250 claims a second each for 25 s. These are single runs, and the later build has [other changes](../hot-list.md) too.

| Other lists | Before | After |
|---|---|---|
| Failed calls | 264 | 7 |
| Attempts at claims that got `overloaded`, and `unknown` | 857, 935 | 218, 400 |
| The median claim in the worse seconds | 1.6 s | 1.2 s |

## Test

`hot_lists_are_shed_before_their_claims_make_those_of_others_time_out`, in `crates/node/src/admission/shedding.rs`, where a simple queue stands in for the slow leader. `under_way.rs` tests the window.

## Cost

On such nodes, a list with over 16 claims under way at one node can get `overloaded`.

## On nodes with a core each

`hot-list-busy.toml` ran twice at scale 0.02 with half the reads, and the generator was seconds late in both. No call ended as `overloaded`, though in one run nine of the neighbours' attempts got that.
About 25 reads ended as `behind`, one claim as `session_unreachable`, and three or four edits as `unknown`. There was no run with the same faults and no hot list.
