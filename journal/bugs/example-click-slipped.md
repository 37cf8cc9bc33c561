# A click in the example landed on a row that had just arrived

A model using the example app and the console in a browser found it.

**How it showed.** A shopper pointed at Check out. Another's new item took that spot, and her click 100 ms later removed or claimed it.

**Cause.** The guard covered only rows that her own click had moved.

**Fix.** The page keeps the last few layouts of its buttons. A click is dropped if another button was at its spot within half a second, unless the mouse has come from afar since (`clicks.ts`).

**Test.** "a click that was meant for Check out…".

**Cost.** A quick, deliberate click on such a row must be made again.
