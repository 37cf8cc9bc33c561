# A receipt was dropped hours after its checkout

Found by a model testing receipts on real processes.

**How it showed.** After 22 hours down, a checkout won under its id from before. Six hours later its receipt was gone, and the feed had skipped it.

**Cause.** A receipt's rows were dated by the time in its id. Ids expire late after an outage, so that can be a day old when it runs.

**Fix.** They are dated by the later of the id and the stamp (`Outcome::receipt_millis`). So are the checkpoint that lets them go, and the choice of what a fetch must bring.

**Test.** The case `claims-02`. The simulator's demand that every store has each receipt now goes by the same date.

**Cost.** None.
