# Grants for reads

## The problem

A host bounded its reads of the store by their number, and its cache by what had arrived. So nodes with a budget of 256 MiB took up to 890 when 500 lists of 800 KB were wanted at once.
[Timed claims](bugs/long-lists-were-read-all-at-once.md), [a start](bugs/node-was-killed-at-every-start.md), [late edits](bugs/old-ids-were-read-all-at-once.md) and [a refill](bugs/refill-read-all-receipts-at-once.md) each found a way there.
`can_load` was advice that a dozen callers asked, and a committed entry cannot take no for an answer.

## The design

`host/grants.rs` owns the bytes. A read becomes a job only with a `Grant`, which no other module can make. The callers do not change: their tasks stay parked for longer.

- A worker may not wait for the disk, so it cannot ask for a row's size. A job gets 64 KiB for up to eight rows, and gives back those that do not fit, with their sizes. Only those pay for a second job.
- There are four lanes: short reads, lists up to 256 KiB, longer lists, and long outcomes. Each has a 32nd of `memory_mib`, and may always run one read.
- A list that has changed leaves memory only after a checkpoint, and a shard makes at most two a second. So lists of over 64 KiB also wait while the cache is full.
- That wait could last for ever. A shard makes no checkpoint until its replay has ended, and a leader's list may wait for a follower whose cache is full too. So a lane goes on as soon as the last list's memory is free again, and after 250 ms in any case.
- A waiting list is not read once all its requests have been refused. It keeps one of each of the leader's chores, which come again in every tick.

## Results

One run of each, with a budget of 256 MiB, on two or three cores of a busy machine. The figures before are the finders'.

| Load | Before | After |
|---|---|---|
| Timed claims on 500 lists of 800 KB end together | 360 to 740 MiB | 219 to 254 MiB |
| Timed claims on 220 lists of 3 MB, under a limit of 512 MiB | 38 to 97 kills | No kill, but 489 MiB before the claims ended |
| A lone node starts with those lists | 21 to 24 kills | No kill, and 87 MiB |
| The sources of a refill with 220 receipts of 4 MiB | 340 to 440 MiB | 138 MiB. The refilling node took 286 |

The peaks of 489 and 286 MiB were not traced. The cost for cold reads was not measured.

## Options that were weighed, and not built

| Option | Why not |
|---|---|
| Jobs take from a shared counter as they run | The worker would not own the budget, and a stream of short reads could starve a long one |
| One queue | A neighbour's short list would wait behind gigabytes |
| Turns for households | The replica knows no households, and entries and peers' changes have none |

## What is left

- Scans, the feed's pages and repairs take no grant. Each has its own bound for a page.
- A long list waits behind other households' long lists.
- While nothing can leave the cache, each lane of each worker still adds four lists a second. A longer pause while a checkpoint is being written might lower the peak.
- A grant goes by the stored size, and a list in memory can be several times that.
- A household is not charged for reading old ids, and the cache counts an outcome in memory as 64 bytes.
