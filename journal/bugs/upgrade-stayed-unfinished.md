# An upgraded cluster kept its old bugs until someone remembered `finalise`

A model that listed the known bugs named it.

**How it showed.** Most fixes of a format take effect only once it is finalised, and nothing did that.

**Cause.** The way back was open for ever, by default.

**Fix.** A cluster finalises by itself after a day. See [the decision](../finalising-by-itself.md).

**Test.** `finalising-04`.

**Cost.** The way back closes after a day, unless an operator holds it open.
