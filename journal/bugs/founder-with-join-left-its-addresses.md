# A founder that was given `--join` left its addresses

**Found by** a model testing the operator's tools, which followed the manual's advice for an emptied founder. It entered at 127.0.0.1:7001 as a new machine, and its old self was awaited.

**Cause.** A node that joins took its addresses only from `listen` and `advertise`, and ignored its line in `members`.

**Fix.** The line gives the region, and each address that neither `advertise` nor a host in `listen` gives. A new machine that shares the founders' file still enters at its own.

**Tests:** `admin-04-founder-with-join-leaves-its-own-address`, and `a_founder_that_joins_keeps_its_line_unless_it_is_given_other_addresses`. It costs nothing.
