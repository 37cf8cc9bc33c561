# Cadence: which work runs when

## The problem

After [the short paths](short-paths-measured.md), a call of the mix took 34 µs of server CPU against a target of 12, and reads missed their p99 of 5 ms (median 3.7, p99 6.8).
The profile was flat, and cutting instructions by a third had gained a tenth.

## What the cost is made of

Separate runs differ by 10%, so conditions were changed every six seconds within one run, and CPU was read for each thread from `/proc`. The switches and `trial.py` are on the branch `kept/trial-beat`.
The slice ran at scale 0.25, with three workers a node, on 32 virtual cores that ran nothing else. The build was a release build with 16 codegen units. The machine's host disturbed three runs of six, and these are the other three.

| Condition | µs a call | Of that, workers |
|---|---|---|
| As it was: a beat of 2 ms, and 1,000 µs of work for each thread of the crew | 33.3 | 21.5 |
| 1,700 µs for each thread | 31.5 | 19.3 |
| A beat of 4 ms, and 2,000 µs | 26.3 | 16.7 |
| A beat of 1 ms, and 500 µs | 37.4 | 23.6 |
| Each node pinned to four cores | 29.9 | 19.2 |
| Idle cores kept spinning | 30.5 | 19.3 |

A build that allows huge pages took about 2 µs less, but nobody checked that its pages were huge. The other threads took: log 4.7, doors 3.6, peers' packets 2.3, store 1.3.

**The same instructions cost a fifth less when they run half as often.** By these rows a thread's turn costs 270 to 390 µs whatever it carries, of 870 in all, and a further call about 12 µs.
The likely reason is that each kind of work finds its code and tables cold in every turn. The machine has no counters to show that.
A longer beat is no remedy, since it adds up to 2 ms to every read.

## The parts of a turn

A tracer on `kept/cadence-trial` times each part. Its `trial.sh BINARY 0.25 60 3` changes the switches every five seconds, on the same machine and build. Waits are medians over the seconds of a condition.

| Part, with one worker on each thread | Mean, µs | p99 |
|---|---|---|
| Claims' messages | 91 | 400 |
| Requests, with their cold loads | 318 | 1,050 |
| Raft and steps | 124 | 600 |
| Handing on, and what a sync has freed meanwhile | 94 | 950 |
| Peers' edits | 156 | 875 |
| Timers | 37 | 1,050 |
| **The whole turn, with its writes to peers** | **941** | **3,075** |
| How late a door wakes | 141 | 775 |
| A commit of the log | 1,069 | 2,475 |

So a commit begins about 1 ms after the beat, and ends just as the next turns begin.

## Slower beats for some kinds of work: tried, and not kept

The plan was to have the gain of the longer beat without its waits: reads on every beat and before anything else, and other work less often.

| Scale 0.25, three times each | µs a call | Read p50; p99, ms | Edit p99 | Claim p50; p99 |
|---|---|---|---|---|
| As it was | 32.9, 33.4, 33.2 | 3.3; 7.0 | 12.6 | 150.5; 171 |
| 1. Reads are answered first, in a part of their own | 34.6, 34.8, 34.0 | 3.2; 10.3 | 15.7 | 151.6; 174 |
| 1, with a second look for late requests, which rouses the doors again | 35.6, 34.2, 34.8 | 3.2; 7.1 | 12.1 | 150.5; 169 |
| 2. As 1, with a second look that rouses nobody, and peers' edits every 8 ms | 34.6, 34.4, 34.6 | 3.1; 8.6 | 15.6 | 150.5; 170 |
| 2, and doors wake 150 µs sooner | 34.5, 34.2, 33.7 | 3.2; 8.4 | 14.8 | 151.6; 172 |
| 2, and 1,600 µs for each thread of the crew | 35.1, 33.7, 34.6 | 3.1; 6.9 | 13.6 | 155.6; 176 |
| 2, and claims' messages, peers' sockets and writes every 4 ms | 33.5, 33.0, 31.6 | 3.2; 9.1 | 16.6 | 156.7; 178 |
| The last two together | 32.7, 32.9, 31.2 | 3.3; 8.0 | 14.8 | 156.7; 177 |

A run at scale 0.3 agreed: 31.2 and 33.6 as it was, 33.3 and 34.3 with 1, and 30.5 and 30.4 for the last row, whose claim p99 was 179 against 172.
The p99 of reads and edits moves by 3 ms between rows that hardly differ, so it shows nothing. No run had a violation. `kept/cadence-reads-first` has 2 without switches.

**At best this buys 1 to 2 µs for 6 ms of every claim.** The wrong guesses:

- **That each kind's own code is what goes cold.** Peers' edits took 165 µs a turn whether they ran in every turn or in every fourth. Claims' messages took 88 µs on every beat, and 159 on every second.
  The fixed cost seems to belong to waking, whatever the thread then does.
- **That reads wait for the rest of the turn.** They were ready 310 µs sooner, and their median fell by 0.1 ms. The doors took 0.5 µs more, probably for a further write.
- **That this machine's busy cores would do for a first look.** On six of them, at scale 0.04, the last row but one seemed to gain 6 µs of 72.

Sorting frames by kind was not built: it changes only the order within a turn, and the two results above leave it nothing to gain.
