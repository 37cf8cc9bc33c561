# An example app

A first attempt at a shopping app needed a workaround for nearly everything but add and claim. Once fields, batches, outboxes, receipts and
claims that expire existed, `examples/basketline` was written to find what was still missing. Nothing here was measured: the options were reasoned through, and the chosen ones are in its browser test.

## What an item's key is

| Key | Concurrent adds of one name | A rename |
|---|---|---|
| The name | Merge | Is a new item, so it can get a second holder |
| The first name, folded | Merge | Keeps the claim. But a late add of "milk" lands on the item that has since become "oat milk", and nobody can see that |
| **Random** | Stay two items, marked as listed twice | Keeps the claim |

The last has the only fault that a shopper can see and mend.

It has a second: an increase outlives a concurrent checkout, and the name does not. Putting `name` again with each increase would race with renames, so increases write `added_as`.

## What the product lacked

- **Nobody but its winner knew when a claim would end.** The winner could have written the time into a field. That takes a second request, which a crash loses, and
  the field outlives the claim. The deadline was already in the agreed state, so lists now show it as `claim_ends`. A list without such claims has the same bytes as before, and so has every receipt.
- **A countdown needs the nodes' time.** The TypeScript client had it for its ids, and now gives it as `now()`.
- **An idle outbox never said that it was offline.** Its watch reconnects without end, and told nobody. In TypeScript it now sets `problem`.

## What it still lacks

- Python's and Rust's idle outboxes are still silent in an outage.
- A page learns that its region is cut off only when a claim fails. A watch does not say so.
- In a browser `no_majority` comes as `Unknown`, so an app looks for the code in two places.
- An outbox's view does not tell an empty list from one that no node has shown yet.
- Each outbox follows its list on a connection of its own, of the six that a browser has to a node over HTTP/1.1. So the app keeps one open, and only drains the others.
- A receipt has no time to show, since a stamp is opaque.

## The console

Two faults were seen in the same trial. A reloaded page said "No loss" whatever the link lost, so it now asks the demo. At 1,280 px the field for a new item had 88 px, and the table of nodes was 100 px too wide.
The form and the last two columns now wrap. On a phone that table still scrolls sideways.

Both of its tests of double clicks then failed in one run of three on a starved machine, and the words of the failure were not kept. Reading found a race that fits: each answer drew the same rows again, and a button that is replaced while it is pressed gets no click.
A new test holds an answer back until the press, and fails without the fix. That this was the cause is not proven.

## The other lists

The header followed them with one `client.watch`, and stored a list only when its round changed. Offline, a list that had never been opened showed as "Untitled 0" and "Nothing to buy".
Now each has an open outbox, which stores every list that it shows. Their watches share a connection, so that costs only a read of the store each second.

A + that survives a checkout still loses the item's note, and receipts show no notes. A spare copy, as names have, would be the cure.
