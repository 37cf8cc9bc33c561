//! A replica's life in its seat.
//!
//! A node cannot tell an old disk from a good one, so every start begins a new life. Peers keep track of
//! each other's [`lives`], and a new one must [`rejoin`] before it counts towards anything. A node that
//! takes a seat over from another is only one more new life; [`tenancy`] has the rest of a move, and
//! [`succession`] keeps one from costing the shard its majority. Where too few peers can answer, an operator may
//! [`vouch`] for a disk, unless it is [known](doubt) to be an old one.

pub mod lives;
pub mod tenancy;
