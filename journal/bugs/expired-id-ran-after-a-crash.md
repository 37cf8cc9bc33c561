# A claim was told `id_expired`, and won after a crash

Found by a model testing ordered operations on real processes.

**How it showed.** In a cluster of one region with slow syncs, an old id got `id_expired`. The node was killed and stayed down for 40 minutes. The same claim then won.

**Cause.** A barrier makes `id_expired` final. But `Visit::refuse` answered at once, where `Visit::answer` waited for the object's last write. So the barrier was on no disk yet.
After the start the clocks were in doubt, and the id was not too old.

**Fix.** There is one way out for an answer, and it waits. Only a refusal that is listed in `Refusal::is_passing` skips the wait, so a new kind of refusal is safe unless someone says otherwise.
Code that has no object at hand can send only those. The messages that leave before the sync were read again: a poll, a report, and an offer of an object that is synced. None promises anything.

**Tests.** `an_id_is_called_expired_only_once_that_is_on_the_disk`, and the case `claims-04`. No story had stalled the disk of a lone region.

**Cost.** On a stalled disk, a refusal that tells of the list becomes `unknown` after 4.5 s.
