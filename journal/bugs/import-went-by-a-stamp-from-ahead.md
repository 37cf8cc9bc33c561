# An import expired fresh ids after the old cluster's clocks had been ahead

Status: fixed. The simulator found it: seed 500093 `--with backups,wrong-devices` on `93e9cec9`.

**How it showed.** After a restore and an import, new claims of a list got `id_expired`.

**Cause.** An import expires the intervals of the folder's used ids, up to the stamp of its last step. Beyond that it expires only the recorded ids, since new ones come from there.
Once all clocks have been ahead, the stamp stays ahead. So the interval up to a fast device's ids expired whole.

**Fix.** The intervals end at the present, by the clock of whoever reads the folder. That clock cannot make an id run twice: the intervals still reach the last step whose outcome is gone, and every later id is named.

**Test.** `an_import_expires_no_id_to_come_though_the_folders_clocks_were_ahead`.

**Left.** A list remembers 64 expired times. If the folder has more ids than that which are still to come, the times between the closest expire too.
