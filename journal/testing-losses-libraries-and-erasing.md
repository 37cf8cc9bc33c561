# Testing accepted losses, credentials in the libraries, and erasing

Three models that had written none of the code tested 5a63d1f7 on real processes, for about 50 minutes each, on a busy machine. Each took parts that the last search had left out.

| Part | Finds | What held |
|---|---|---|
| The core, by a record of calls under faults | Five, all after a true `accept-loss` for a majority's disks: [second winners and gaps in the feed](bugs/log-began-again-below-a-copy.md), [two forks](bugs/copy-ahead-of-every-log-forked.md), and lost operations that run again | 692,000 calls in 21 runs, with 795 calls of `vouch`, 36,765 steps checked by region through moves, and 407 refusals by a minority. Four runs had TLS and households' credentials |
| The libraries, over TLS, behind gateways and in a browser | Nine. One was a wrong answer: a claim that had won was Refused, when the browser's own resend was cut short. The rest were clients that stopped renewing, and watches that starved | Twelve runs with 114 faults, 823 receipts and 5,200 queued edits. 695 commands through 19 faults |
| The operator's tools | Four ways in which erased text outlasted its two hours | 780 erased lists, 33 moves, 2,283 receipts by cursor, ten restores, 40 interrupted runs of `init` |

The core's checker raised other alarms, which its author put down to the harness or to permitted losses without tracing each.

## Leads

- A lost operation also ran again through a tentative entry whose withdrawal was lost. That was seen once.
- After corruption at the end of the logs, `status` needed a second `accept-loss`.
- Seeds 7105 and 7188 on c193d74a, `--with old-disks --with early-acceptance`, never elect a leader. Disks that are known to be old wait beside restarted ones, and the early acceptance does not end that. Neither is traced. CI draws no early acceptance.
- By reading, a predecessor that was emptied after it had handed over, and restarts behind a cut beside a replica with an old map, may escape `unheard`.
- One run behind nginx left the outboxes unflushed after 90 s, on shared cores. It passed alone.
- By reading, `forbidden` fails queued edits that a fresh credential would allow, and a Rust renewal holds edits behind a slow claim.
- By reading, a backup that exits with 3 may take a cut-off replica's copy, with erased text and without confirmed claims. And `Erasures::entries_through` is not stored, so a crash may skip a purge.
- `status --verify` exited with 1 once, when the command's clock was two hours behind.
- `libraries-04` twice got no ordered read for 20 s after a heal, on 5a63d1f7, at a load of 150.

**Not tried:** two losses in a row, a loss of power during an acceptance, `copies: 2` beside a refilling region, frozen tabs, withdrawals under load, importing a blanked row, the alerts, a day-old cursor, and an interrupted migration.

## Testing the fixes

Two more models read the fixes and tried to break them on real processes, for 20 and 15 minutes.

| Part | Finds | What held |
|---|---|---|
| Format 7, puts, ids, tokens, replaced nodes | Four regressions. Two are fixed: additions without ids crowded out a counter's other ids, and one rescue stranded another. Two are open: [a fast clock hides later puts](bugs/fast-clock-hides-later-puts.md), and a session that was interrupted over 256 times is not rescued | 6.5 million checks in eight records, with upgrades, rollbacks and mixed builds. 275 failovers. 104 of 110 old cases with the old libraries; `callers-19`, `merges-02` and `libraries-33` failed there and were not traced |
| Credentials, sessions, `expect`, two copies, `load` and `import` | Three, all fixed. One was a regression: a withdrawn Rust client was told `no_replica` | 2,700 schedules, 3,676 checkouts, 1,702 edits with two copies through wiped disks, 400 loaded and 750 imported lists |

**Nobody new has tested** the gathering of copies after a loss, the grants for reads, the fixes for erased text, finalising by itself, the example, or the fixes for these seven finds.
Their leads: the feed's long poll and admin routes under an ended credential; an idle connection that now closes 20 s after its credential, which may race with a gateway; and a batch that `load` sends again under a new id after `unknown`.
