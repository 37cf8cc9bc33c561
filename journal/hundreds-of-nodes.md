# Hundreds of nodes behind one proxy

**The problem, which is still open.** With `trellis bench scenarios/peak.toml --scale 0.002 --nodes-per-region 60 --node-setting threads=1`, the proxy
reaches its limit of 20,000 files, and the nodes never become ready. Without the proxy's delays, 300 nodes are ready in 3 s.

Each figure is from one run of the `quick` profile, on 20 cores that other work kept busy.

| | The proxy's files before the founding | After it |
|---|---|---|
| As it was | up to 4,300; in a second run on a busier machine, 10,900 | 19,900 within about 10 s |
| P-256 keys, and one request to the proxy for each dial | up to 2,000 | 19,700 within about 12 s |

The two changes were not run apart.

- **The keys.** `rcgen` makes P-384 keys by default, for which `ring` has no fast code. In a profile of the waiting nodes, that arithmetic took over half of their main threads' time,
  since every inquiry is a full handshake. New keys are P-256, and old ones go on working.
- **The dial.** It starts a further attempt every 200 ms, even when the proxy has taken the first and is only busy. Asking once did not cure the start, so it was not kept.
  It would also leave a dial across a healed cut to the proxy's own back-off.

The wrong guess was that these two were the cause. The files go after the founding, while nodes miss their neighbours. From the code, and not from a count: such a node dials ten spare relays,
asks a dozen addresses every 4 s, and asks for a second look at each lost link. That is about 7,000 connections of two files each, and their handshakes make further heartbeats late.
The next step is to count connections by their cause, and to give each node one budget for dials to strangers.
