# Rust's `Watches` ended while no credential could be fetched

Status: fixed. It was found by a model testing the libraries.

**How it showed.** A watch that began with an expired credential ended for good at the deadline.

**Cause.** `Watch` knew that a new credential cures `unauthenticated`, and `Watches` had its own test of what is final.

**Fix.** Both ask `Watch::is_final`.

**Test.** `shoppers-03`.
