# `copies: 2` used up the household's allowance in the second region

Found by a model testing the node's guards.

**How it showed.** With a list of 200 KB and 100 adds a second in each of three regions, a fifth of the edits got `overloaded`. On a longer list, a third were answered `copies: 1` at once.

**Cause.** The proof of the copy is a read. The second region wrote the whole view, charged the household for it, and threw it away.

**Fix.** That region turns such a read into `Action::Cover`, which passes the same gate and waits for the same sync, with no view and no charge. The frame is the old one, so old and new nodes prove each other's copies. A new action on the wire would have needed a format.

**Test.** `ingress-04`.

**Cost.** An old node that is asked still writes the view.
