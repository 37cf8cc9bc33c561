# After a call with no answer, the example showed two holders or invited a second checkout

## Who found it

A model trying the example app in Chromium, which killed a shopper's node 30 to 40 ms after a press.

## How it showed

Ann released milk and her node died. Bob claimed it. Both pages said "You have it", also after a reload.

Ann checked out and her node died. When it was back, her page showed the next round with Bob's new item, and still said "It's safe to try again". Trying again bought that item.

## Cause

The page drew its last list, and kept no record that it had sent a release. The same was true if the release was answered and the node died before the watch showed it.

The notice of a call with no answer had no end. Repeating is safe only while the button names the same round or claim.

## Fix

A release is stored before it is sent, and taken back only if it is refused. Every tab then shows that claim as "Letting go".

| How a stored release ends | |
|---|---|
| It is sent again under its id until it has an outcome, and kept until the list shows that position | It needs a task that outlives reloads, and a rule for ids that expire. It also runs an ordered operation long after the press |
| This device's next claim of the item clears it | A claim from another of her devices would look released |
| It names the claim by its end, and never ends | Chosen. A later claim has another end |

Each ordered operation must now say when its list has moved on, and the notice goes then. Claims and releases had the same fault as checkouts: their button turns into its opposite.

## Test

"a shopper whose release got no answer …" and "a checkout that got no answer …". A kill that is timed in milliseconds would be a race. So the test holds the request back, kills the node, and delivers the request to another.

## Cost

If the release never took effect, the page says "Letting go" until she presses again or the claim ends. A release from another device cannot be known behind a cut.
