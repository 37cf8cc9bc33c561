# A view guessed what a queued removal would leave

Status: fixed before any release. Models testing the libraries found it, and then broke the first fix.

## How it showed

A view showed milk 5. Others changed the milk, the outbox stored that list, and the phone lost its signal. The user queued `remove milk`.

| The view showed | Wrong when | Harm |
|---|---|---|
| The rise since the user's view | 5 was replaced by 3 or by 7 | The view hid some milk, and the next removal took it |
| The same, but all of a lower quantity | 5 was decreased to 4 | The removed milk stayed in the view |

## Cause

The removal is bound to the older list, and was applied to the newer. "5, less 1" and "5, replaced by 4" give the same list, and the removal leaves 0 of one and 4 of the other.

## Fix

An entry is *unclear* if a quantity or text that it takes differs from its view, or if an entry that it has not seen takes the same. No view applies such an entry to the store's list.

- Its author keeps the view that it was queued on, with its own later edits, as if the newer list had not come.
- Other tabs show the store's list without it, and its item as pending.
- The store keeps the author's list for a restart, unless that lacks an ordered operation or another tab's edit, or another tab has read the newer list.

So each view is one token and a set of named edits, and the next edit takes exactly that.

| Rejected | Why |
|---|---|
| The older list for that item, and the newer for the rest | A batch has one token, and so has the session. Either would take what the view hid, or leave what it showed |
| Put the store back to the older list | Other tabs' views would go back, even before an erase |

A model attacking this fix found two faults in it. A reloaded tab went back to the author's list (`refix-01`), so the store now notes a second reader. An edit that was queued before any view took what the kept list hid (`refix-02`).

## Test

`afterfix-92`, also with `RESTART=1`, and `devices-07`, also with `REPLACED=7`. `libraries-31` now checks items under a queued removal too.
`afterfix-92` marked the newer list by an item, which it then demanded in the view. No document promises that while an edit is pending, so the mark is now a text.

## Cost

Until the entry is answered, its author sees no other tab's edits, and the store holds two lists. A shared store has one more write for each list.
Where the author's list is not kept, a restart shows the removed item again, as pending. The store cannot tell whether it is the author that has returned.
