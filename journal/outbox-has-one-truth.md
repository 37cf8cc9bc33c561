# An outbox decides in its store, and binds an edit to the last view

## The problem

An outbox had its store and a copy in memory, and made some decisions from each. With two tabs on one store, removals took too much or too little, views went back, and `flush` missed stored edits.

## Choices

None was timed. They were settled by the histories that each option gets wrong.

**Hearing of other tabs.** A `Store` has one method, and applications have written their own.
- A second method for reads, or a notification. Every such store would have to change.
- A step that writes back what it read. An application's store would sync each second.
- **Chosen:** a step whose change fails if it would change nothing. Every store must already store nothing then.

**What the user saw.**
- The copy in memory when `queue` is called. The copy now moves each second, so a slow page would remove what it had never drawn.
- **Chosen:** the last view that was handed out, with the caller's own edits since. If the store shows the edit's items just as that view did, the edit takes the store's newer token.
  A program that never asks for a view keeps the old rule, and so does one that [has got a list from the session since](bugs/early-view-voided-queued-removals.md).

**Which list is newer.** Tokens cannot be compared. So a list replaces only the very state that its watch was known to cover.

**The view under a removal from an older view.** A list does not say which adds make up a quantity. Two estimates failed, and [the view now makes none](bugs/view-hid-what-a-removal-spared.md).

## The test that was missing

`libraries-31` drives two stores of two outboxes, a device that prepares and a worker that sends, through kills, cuts, lost answers, a balancer and expired logins. Each add has its own power of four, so every view tells which adds it holds.
On `0a842926` it failed for 12 seeds of 12: five with a view that lost an add, three with a `flush` that missed one, and four with a removal that left one.
It has since gained sets, decreases, claims, checkouts, a handler that passes its token on and replays its calls, and tabs that edit through their sessions. It no longer excuses the view of an item under a queued removal. With the Python library and the nodes of `0a842926` it fails for 7 seeds of 8.
`libraries-32` opens stores and prepared texts which that build's libraries wrote.

## What it left open

The outbox's session [saw lists that the caller had not looked at](bugs/outbox-saw-for-its-session.md).
