//! Ordered operations, from a request to its answer. `docs/protocol.md` has the whole protocol and its invariants.
//!
//! An operation needs two things: a place in the shard's Raft log, and the edits that other replicas have acknowledged.
//! One after the other, they would take over a round trip and a half. So they are sought side by side:
//!
//! 1. The [`coordinator`], the replica that took the request, sends an [`offer`] to the [`leader`]. It also polls each
//!    other replica, a [`witness`], for edits. No witness writes anything for that.
//! 2. The leader appends the operation at once, with the edits that it has, as a *tentative* entry.
//! 3. Followers acknowledge to the coordinator too, which so learns of the commit as soon as anybody: [`acks`].
//! 4. If the entry has all that the witnesses report, the coordinator *confirms* it, and answers. Otherwise it
//!    *withdraws* it, and the leader moves the operation to a later entry. [`gather`] has that rule.
//! 5. Every replica keeps a tentative entry from its object until it knows which it was: [`undecided`]. If the
//!    coordinator says neither, the leader confirms it through the log. So does a new leader, in its [`takeover`].
//!
//! Under [`contention`] nearly every entry would be withdrawn. The witnesses then report to the leader, which waits for
//! them and appends a final entry. [`lateness`] says how long anybody waits for a witness. On a full link, [`shedding`] refuses some.

pub mod acks;
pub mod contention;
pub mod coordinator;
pub mod deadlines;
pub mod entry;
mod gather;
pub mod lateness;
pub mod leader;
pub mod lookup;
mod obstacles;
pub mod offer;
pub mod operation;
#[cfg(test)]
pub mod samples;
mod settling;
mod shedding;
pub mod sights;
pub mod takeover;
pub mod undecided;
pub mod unheard;
mod witness;
