# A decrease took its session's later add, if only one was queued

Status: fixed by [the flow](../decreases-as-a-flow.md) of format 6. Before that, it stays if another process sends the add. It was found by a model testing the libraries.

**How it showed.** Ann queued a decrease to nothing, Bob took one too, and her session's later `add` was lost. So was a queued add behind a prepared decrease.

**Cause.** The add overtook the decrease and did not name it, so the two were concurrent.

**Fix.** A call that adds now waits for a pending decrease of its item, as a removal waits for a pending add, and `prepare` refuses it.
When an outbox sends an increase, it names its session's earlier decreases that have no answer, and so sends those first.

A model attacking that jammed a whole outbox behind another's text that no node would take (`retest-02`). So others' texts are not named, and after `behind` the add goes without the names.

**Test.** `baskets-07` and `baskets-08`.

**Cost.** Without a connection, an add behind a queued decrease must be queued too.

**Open in format 5.** Those names are not stored, so another tab or a restarted process sends the add without them (`baskets-08:RESTART=1`).
Stored names would jam the queue for as long as nobody sends the text, which may be 30 days. The store would have to hold the texts too.
A queued `set`, or a batch that also takes something, names nothing more (`retest-05`). Such a name would change what it takes, and another tab's copy would lack it.
An add that timed out behind a pending decrease is taken from another process without that name. Refusing it was tried, and left it refused on every repeat (`retest-04`).
