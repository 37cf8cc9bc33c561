# Tests that failed by chance

CI refused a commit on which every test had passed: 2 of 239 cases failed, and the name of one was cut from the output.
The first guess was a busy machine or disk. So all cases, and the other suites on real processes, ran again and again on 32 cores at a load of 100 to 250.

**The guess was mostly wrong.** The first whole run passed at a load of 120. Most failures that followed were draws of the nodes' own random timers,
and would come as often on a quiet machine. One run says little of a test that fails one time in ten; a few dozen runs of the suspect do.

| Test | Failed | Cause | Change | Then |
|---|---|---|---|---|
| `operators-17`, and with `OLD=1` | 23 of 42; 4 of 14 on `6a05558` | The region that is cut off led a shard, or was in mid-election. It kept an entry that nobody could decide, and the backup rightly named it | The region is farther off, and the case waits until it only follows | 0 of 48 |
| `operators-23:ABSENT=1`, `operators-22:CUT=1` | once each, in 4 runs | Probably a node's first checkpoint, which comes at random in its first 30 s. Among the edits, it saves those that the hole should take, or splits the rows that should rot | Seven such cases force a checkpoint first, which puts the next one off | 0 of 64 |
| `an_old_machine_whose_name_resolves_to_itself_still_steps_aside` | 1 of 24, 2 of 40 | [A bug](#a-twin-took-the-news) | | 0 of 180 |
| `folders_that_have_moved_wait_until…` | 2 of 24, 2 of 80 | [A bug](#the-wrong-twin-stepped-aside) | | 0 of 100 |
| `a_reset_spares_what_is_added_across_a_cut…` | once | Load. It wanted only the cut region in `unheard`, but a stalled node is named too | It and two like it want that region in every answer, and no other in some answer | |
| `security-04:ITEMS=40000`, the demo's tour | once each | Load: a claim took 4.5 s, and a debug build's demo did not start in 60 s | The cases in `tests/cases/calm` run last, four at a time. The scenarios have a phase of their own | |

Two more guesses were wrong. The ports that clusters draw overlap those of the cases, but no case draws any.
And waiting for elections to end did not cure `operators-17`: 13 of 42 runs still failed, when the cut region led.

## A twin took the news

Replicas tell each other their progress only until they agree. While two processes ran as one node, they pushed each other off the links.
One brought edits that only it had. The peers took them, told "that node", and heard that it agreed. The process that stayed had heard none of this,
and in a quiet shard nobody had more to say. It showed lists without those edits for as long as the test looked, 60 s. The other regions had them.

Now the mesh notes which process is at the other end of each connection. When that changes, every shard tells that node its progress once more.
Doing so whenever a peer comes back into reach would have needed no new plumbing, but a swap of connections need not look like an absence.

## The wrong twin stepped aside

A moved node asks for its new address, and meanwhile looks for a twin at the map's. If an old machine booted there after the change was decided,
but before the moved node had the new map, the moved node stepped aside, and the old machine took its place. Now it first asks its neighbours for their maps.

An earlier guess, `249b989`, was that an old machine which can dial nobody takes the address. With that change the test still failed, as in 1 of 48 runs, so it was left out.

## A full leader leaves without a word

`members-09` failed three times beside other cases, and passed 150 times alone. With 30 to 400 ms added to the other four nodes' syncs (`slow.py`), it failed 7 times of 20.
A leader whose disk filled stepped down, and told nobody. Its followers go by its health, but take an ailing leader for sound unless a majority is well.
So a quiet shard elected nobody, and if that was the map's, no node could join. Now it tells the first candidate to stand, and again every few seconds until the term has ended.

## A read that went round the tests' disks

Once nodes read cached rows with a raw `preadv2`, no preloaded library saw those reads. `disks-08` noticed that its fault had not struck, 9 times of 10.
Five other tests went on passing, with less of their fault. `tests/cases/uncached.c` now makes every such read miss.

## On slow disks

Four cases were then repeated with a random delay in every sync, on four busy cores.

| Test | Longest delay | Failed | Cause | Then |
|---|---|---|---|---|
| `operators-23:ABSENT=1` | 150 ms | With "nothing is lost" | This fits the guess above. Its 300 edits, each with a sync, outlasted the 25 s by which a checkpoint is put off. It and `operators-22` now send them side by side | 0 of 6 |
| `disks-12` | 800 ms | 1 of 6 with "no loss is reported" | Probably a checkpoint that came a second after a claim, at a node that had not taken it. The case now waits for the claim. Another run failed since every claim took over 5 s | 0 of 8, at 700 ms |
| `operators-17` | 150 ms | 1 of 8 | The backup named east too, as above. How east came by an undecided entry was not traced | |
| `operators-09` | None | 0 of 12 | Not shown. Its earlier failures lost all links at once, which a stall of the one proxy would do. A case that fails now says how long that has stalled | |

## `clients-07` on a starved machine

It ended in a `KeyError`. Six copies on one core repeated that five times. Each time the case's own ordered read, which learns the true holder, had got `unknown`, as starved nodes are known to answer. It now asks until it is answered, and checks the same.

## `libraries-31` with eight copies on two busy cores

Four runs of eight ended with a checkout that was not answered in 90 s. Links had stalled for up to 32 s, each try had one second, and the faults went on. No promise covers that.
A call that has had no answer for 4 s then got a lull in all faults. It is now left just one way that works, and must find that.

## Repeats on 57c456bb

Six at a time, on four cores that builds shared, these passed six runs each: `operators-09` and `operators-17` with their variants, `operators-22:CUT=1`, `operators-23:ABSENT=1` and `catch-up-03`. No further cause was found.
`members-05` failed its setup in all six, when several of its clusters of 54 nodes shared those cores. Alone, it passed twice.
