# A base that could not be decoded stopped every start

Found by reading. Outcomes and lists that cannot be decoded were holes already, but not a shard's base.

**Fix.** A start puts such a base and its shard's objects beneath holes, as if it had rotted (`disk/readable.rs`). A backup that meets one is not whole, where it panicked.

**Test.** `a_base_that_cannot_be_decoded_stops_no_start_and_is_repaired`. None covers the backup.

**Cost.** A start reads the bases twice.
