# Erased text stayed in damaged files

Written down as an exception to erasing, and [refuted](../limits-tried-again.md) by a model that reviewed the limits.

**How it showed.** A node set a rotten file aside and was repaired. A list was erased later, and its items stayed in that file for good.

**Cause.** Only an operator deleted such files, since one may be the last trace of lost data.

**Fix.** A node deletes one that is an hour old, once it has been settled for three looks with no damage, no loss and every peer in reach. It does not wait for an erase: one that came just before the damage is in the file too.
A loss that is reported or accepted first renames the file to `*.lost.damaged`, and that stays.

**Left.** The list's name stays after an erase. To hash it would change every key, and was not tried.

**Test.** `disks-19`, also with `LOSS=1`.

**Cost.** Whoever wants to study a rotten file must copy it in time. A node lists two folders every five seconds.
