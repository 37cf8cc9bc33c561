# A late decrease put an item in dispute with no fault

Found by a model testing the fix that brought disputes.

**How it showed.** An item's summed edits came to nothing. A decrease under a token from among them was acknowledged, and the list's reads and checkouts then got `behind` everywhere.

**Cause.** A replica took the decrease if it went after every sealed increase that still had a row. The dispute demanded that it go after the used-up ones too.

**Fix.** The replica now asks the same, and answers `token_too_old`, as it did where the sum came to more.

**Test.** `afterfix-70`.
