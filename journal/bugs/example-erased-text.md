# Erased text stayed on open pages, and a late + brought it back

## Who found it

A model trying the example app in Chromium. Reading found the console's part, and the stored copies of other lists.

## How it showed

After an erase the example showed its receipts until a reload, and called the erase's round a shop that was "no longer kept". A + that was pressed offline brought the erased name back for everyone. Offline, the page showed the erased title of another list. The console kept an open receipt, the feed's shoppers and the demo's logs.

## Cause

Receipts were fetched once, and a list does not say that it was erased: it only has a new round. Each + sent the name again, as `docs/modelling.md` advised, so that it would outlive a checkout. So it outlived an erase too.

## Fix

Each new round drops the receipts and looks them up again. A round without one shows nothing. The device's copy of another list is brought up to each new round. The console's feed looks its rows up whenever a page is empty.

A + now carries no text. The options for the name of an item that a late + revives were:

| Option | Why not |
|---|---|
| Take it from the receipt | A removal has none, and a receipt lasts a day |
| Send it afterwards, if no erase has come between | It needs a second store, and behind a cut nobody can tell |
| Send it with its round, and hide it | The text is back on the disks |
| A spare copy in a field of the list | Chosen. Checkouts and removals leave it, and an erase takes it |

## Test

"erased text leaves …" in both browser suites, "a + that a removal has not seen keeps the item's latest name", and "a receipt that is no longer kept hides no other".

## Cost

A list and its receipts carry up to 200 names of items that have gone. Each checkout costs every open page three lookups.
