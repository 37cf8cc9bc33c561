# Text that was being typed in came back after an erase

## Who found it

A model trying the example app in Chromium.

## How it showed

Ann was typing in a name, a note or the title when the list was erased. The app saved her draft, with the erased text in it.

## Cause

A draft is a copy of the text, and outlived it. Chromium blurs a field that is removed, and leaving a field saves it. The title's field is never removed, so its draft stayed on the page until she left it.

## Fix

A draft is dropped when its field leaves the page, or when both the round and the text that it began from have changed. A list does not say that it was erased, and a new round alone would lose a title that is being typed in at every checkout.

## Test

"a name that is being typed in does not bring erased text back", the same for a note and a title, and "a title that is being typed in outlasts another's edit, and a checkout".

## Cost

A draft is also lost if another shopper removes or buys its item. A page that is offline during the erase can still save the old text, like any edit that the erase has not seen.
