# The console buried what a receipt had bought

A model using the example app and the console in a browser found it.

**How it showed.** A receipt of the app's list began with the spare names of items that were never bought. A row of the feed opened the live list, and not its receipt.

**Cause.** A receipt was drawn like a list, whose own fields come first. The feed's rows were the buttons that Find makes.

**Fix.** A receipt begins with its items. A row of the feed gives its round.

**Test.** "a row of the feed opens its receipt…".

**Cost.** None.
