# Behind a gateway, Rust never showed more than 99 watched lists

Status: fixed. It was found by a model testing the libraries.

**How it showed.** With a stock HAProxy, 51 of 150 lists were never shown, and the feed was refused with `no_replica`.

**Cause.** Each watch is a stream on the pipeline's connection. HAProxy allows 100, and HTTP/2 queues the rest in silence.

**Fix.** If over 64 streams are in use and none has opened for a second, the next ones go on further connections, 64 to each. `WatchMany` was not used: a watch that an answer overtakes must be opened again, so streams would need regrouping, as in the other libraries.

**Test.** `sessions-11`.

**Cost.** Behind such a gateway, 1,000 lists take 15 connections, and the hundredth list comes a second late. A dead one is noticed after 20 s.
