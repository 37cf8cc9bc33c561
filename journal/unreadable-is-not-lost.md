# Unreadable is not lost

## The problem

Read errors in a few pages, with the pages beside them readable, [counted as bad sectors](bugs/passing-read-errors.md#what-is-open). Beyond parity they were written down as a hole.
When the errors passed, a lone node had lost lists for good (`disks-08-passing-read-errors:stretch`), or waited for `accept-loss` (`disks-18`).

## Options

No test of the disk tells the two apart, so the question is who may decide.

| Option | What it did |
|---|---|
| Always stop | Passed both cases in a prototype. But two bad sectors side by side would need an operator, where a cluster used to repair them |
| Take rows back from `*.damaged` later | Not built. Meanwhile sessions would be called lost, and the log has no such file to replay |
| Have the host mark each checkpoint as shared | Not built. The mark must be withdrawn before every write, which is a race between threads |
| **Ask the host when the read fails** | Chosen. What the shard has then covers all that is in its file, so there is no race, and reads that succeed ask nothing |

The store's thread waits up to 10 s for peers to pass that mark. It wants enough for a majority, since one peer's disk may be failing too.
At a start there is nobody to ask, so the node stops. `--give-up-unreadable` is the operator's answer. It is a flag and no setting, so that it does not stay on by mistake.
It also ends the stop over a small file with no readable page, which used to take a copy of the folder.

The first attempt stopped only once the log had been read. It lost nothing, but had by then logged that the log was damaged. An unreadable slot of `log/tail` now stops it first.

## Cost and limits

Bad sectors beyond parity now need an operator at a start, on a lone node, and behind a cut.
If the same rows become unreadable at every replica within a second, each may rely on the others. The loss is then reported, and the files are kept as `*.damaged`.
By reading, an unreadable slot of the catalog beside a write that a crash left unfinished still counts as damage.
The simulated disk has only lasting errors, so only `disks-08`, `disks-09` and `disks-18` test this.
