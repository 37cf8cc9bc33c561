# A withdrawn credential's idle pipelines kept its household out

Found by a model testing the node's guards.

**How it showed.** 83 idle pipelines filled a household's share of 256 MiB. After the withdrawal they stayed, and the household's new credential got `overloaded` for every call.

**Cause.** Nothing ended a stream that sent nothing, and a connection stayed its household's for life.

**Fix.** Each call holds a lease, which its connection reviews every 2.5 s. See [leases](../leases.md).

**Test.** `security-13`, and the tests of ended credentials in `admission/connection.rs`.

**Cost.** An allocation for each call on a secured node. An idle connection is closed about 25 s after its credential has ended.
