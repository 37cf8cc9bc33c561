//! The rules of `trellis-replica` on which safety rests, restated small enough to search.
//!
//! - [`rejoin`]: Raft among five seats whose disks forget, with votes and acknowledgements in flight.
//! - [`tentative`]: confirming, withdrawing and settling entries, over a Raft log that is taken on trust from the first model.
//! - [`harm`]: when holes, old disks and moves stop a shard, and when they must not.
//! - [`earlier`]: when a seat that has lost a disk, or has moved, counts as heard.
//! - [`heirs`]: who speaks for a region while some replicas have not heard that its seat has moved.
//! - [`stranded`]: when a claim from behind a hole was never committed.
//!
//! The first three take bounds. Each takes, optionally, a *mistake*: one rule left out. A rule is known to be needed,
//! and a model known to see it, when [`search`] finds a trace for its mistake. The models share no code
//! with the replica, so whoever changes a rule there must change it here. Each names the files it follows.

pub mod earlier;
pub mod harm;
pub mod heirs;
pub mod rejoin;
pub mod search;
mod set;
pub mod stranded;
pub mod tentative;

pub use set::Set;

pub const SEATS: u8 = 5;
pub const MAJORITY: usize = 3;
