# Withdrawals beside lost entries

Status: open in the tree. `368f9ab` in the history has the fixes and their stories, which have yet to run beside the tests on real processes.

All of these need holes in several logs, and all but the last an `accept-loss`.

- A new leader drops a stranded withdrawal's operation if the withdrawn turn is taken, believing that it ran there. A turn that was taken as withdrawn looks the same, so an answered claim is lost.
- If one replica has fetched the withdrawn turn, and holes take the withdrawal from every log, `Open` runs the claim at the others. The list forks.
- An unanswered claim behind a lost entry is restored as held, even for an item that was never there.
- The only whole store can wait for confirmations that the leader has trimmed, and a loss is then reported though none has happened.
