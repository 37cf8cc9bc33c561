# The example and the console bought what a shopper had not seen

A model using the example app and the console in a browser found it.

**How it showed.** One shopper renamed Lemons to Caviar as another pressed Check out, and her receipt had Caviar. The console's shoppers bought items that had not yet shown.

**Cause.** `expect` compares keys and quantities, and the app keeps names and notes in fields. The console sent no `expect`.

**Fix.** Each change of a name or note also adds to one item that the app does not show, so `expect` covers it. An ordered read before the checkout would have left a gap between the two. The console sends `expect`.

**Test.** "a checkout buys nothing if…", in the browser tests of both.

**Cost.** The app's lists and receipts have one more item once a text has changed.
