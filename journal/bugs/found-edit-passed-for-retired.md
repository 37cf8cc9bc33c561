# A claim ran without an edit of its session that had turned up elsewhere

The simulator found it: seed 8607406 on `0a842926`.

**How it showed.** A token went back. A claim's answer lacked an edit that the caller's token named.

**Cause.** A node lost its base and a list, and repaired the list without an edit that only a node outside the seats had. That node told all that the edit was found. Two things then went wrong:

- A replica ignored such news while it was refilling, though this list had come already, and its shard's `have` counted the edit.
- Once the list had retired some origin, any counted edit that was no longer lost passed for retired.

**Fix.** The news is ignored only for a list that has yet to come. And a token, change or offer that names a found edit after all of the list's retirements is not covered until the edit has come, or every seat has answered a fetch.

**Test.** `an_edit_that_has_turned_up_elsewhere_does_not_pass_for_retired`.

**Cost.** None in a shard that has lost no edit. A joined token that names a found edit which really is retired needs every region.
