# A carried decrease took nothing once over 16 others had displaced it

Status: fixed. No release had it. Found by a model that read the latest repairs.

**How it showed.** 18 sessions each added milk behind a cut, and took 1 of the majority's 17. After a checkout there, only the 17th's add came to stand. The 18th's decrease counted nowhere.

**Cause.** A [displaced](checkout-carried-the-wrong-decrease.md) decrease got a copy of what the others had seen. That [took the square of their number](carried-rows-grew-with-the-square.md), so the copy had been cut down to 16.
The random histories had at most three sessions, and removed no add.

**Fix.** Nothing is copied. The checkout writes one number into the rows that have taken from the receipt, and into those that they displaced (`crates/lattice/src/items/loans.rs`).
A displaced decrease counts while one of the former stands, and has itself seen a standing increase. If a sum takes those in, it names the sum.

| Option | |
|---|---|
| A higher bound | Only moves the wrong quantity |
| Copy only the spans of dots, which mostly join up | Misses an add's second copy, and interleaved sessions' spans do not join |
| Refuse a checkout beyond a bound | Exact, but a majority could not check out until the heal |
| Mark each add on arrival | The mark would depend on which rows a replica had collected by then |
| One flag in place of a number | A decrease would live on by what a later round's decreases had seen |
| **A number for each checkout** | Chosen |

**Tests.** `tests/cases/refix-80`, with `replica-10` for the memory. `crates/lattice/tests/lattice/displaced.rs` draws up to 40 sessions, removes their adds in any order, and demands the exact quantity after each change.

**Cost.** About three bytes in a carried row, in place of up to 17 sessions' names. It changes format 5's stored rows; earlier ones still open.
A removal that has seen all those that displaced a decrease, but neither it nor their adds, now leaves it idle. So it would without the checkout.
