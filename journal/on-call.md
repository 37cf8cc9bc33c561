# Probes, logs and set-up that tell the truth

## The problem

Tried as an operator would, nodes lost no data, but went down and said that they were well. Each way is now a case in `tests/cases`:
`stress-01`, `field-02`, `03`, `08`, `09` and `13` to `17`. Nothing here was chosen by speed, so there are few numbers.

## Readiness

One function, `probes::obstacle_to_edits`, feeds `/readyz`, gRPC's health, `status` and the metric. Before, the test and its reason were two lists.

- A disk counts as hung after 4 s in one sync or read, since edits fail at 4.5 s. The mesh's own 350 ms would drop a node from its balancer at every hiccup.
- It stays so for 4 s after such a sync. Otherwise a disk that takes 6 s for each would pass two probes in three.
- An idle node learns of a hung disk only from its next write. It makes none just to find out.
- HAProxy checks with OPTIONS, which the CORS layer answers by itself with 200. Probes now pass that layer as GET.

## Liveness

A route for `/livez` during recovery was not enough. With a disk that hangs from the start, the process never got as far as opening its ports:
it was syncing the folder's identity. So the lobby's ports have their own thread, and also cover the opening of the folder.

Scripts used `/livez` to learn that a node had joined. So a joiner holds its answer for the first three seconds, and the body then says `starting`.

## Stopping behind a balancer

| Option | Why not |
|---|---|
| Libraries wait out `no_replica` | A read at a cluster that is really down would take its whole deadline, and other clients gain nothing |
| Always serve on for seven seconds | Every stop of a demo or a test pays for a balancer that is not there |
| A setting, zero by default | The default would still fail calls |

Chosen: serve on for 6.5 s if checks of readiness have been coming and the next is not overdue, and `drain_s` overrides that. A first idea was three
times the observed interval, but two balancers halve that interval without noticing any sooner. The ports close before any call is refused.

## Long answers over gRPC

A generated client drops an answer of over 4 MiB. It reports `RESOURCE_EXHAUSTED`, or in Rust `OUT_OF_RANGE`, and both were also statuses of refusals. A node cannot know the limit.

| Option | Why not |
|---|---|
| Leave out the receipt, unless a header asks for it | A program that has raised its limit would silently read an empty receipt |
| Answer `unknown`, unless a header asks for it | That program would retry for ever |

Chosen: no refusal has either status, and a long answer has its verdict in a header, which `grpcio` hands over with the error. The receipt itself still needs the higher limit.

## The log

Lines go through a bounded queue to one thread. The process waits at most a second for that as it ends, panics or starts itself again.

The core's events come from comparing a few facts of each shard at its chores, and not from calls in the protocol's paths, where a new path could
forget one. A state that lasts under 250 ms can go unlogged; the counters still have it. A failover touches hundreds of shards, so the node writes one line
a second for each kind.

## Set-up

What would fail later is refused at the start. Refusing every address that two members share went too far: a node may take a dead member's, and a test does.
Unknown `TRELLIS_…` variables are left alone, since Kubernetes sets `TRELLIS_PORT` and more for a service of that name. Only those that spell a setting are refused.

## Identity providers

A token never waits for a fetch: one with an unknown key is refused, and asks a background thread to fetch, at most every five seconds. Stored keys
do not expire, since a cut may last for days; the price is that a cut-off region cannot learn of a withdrawn key. A provider's unknown claims are ignored, and so
`sub` is required there. With the cluster's own key they are still refused, since a misspelt `sub` would widen the credential.
