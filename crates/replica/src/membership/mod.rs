//! Which node, and which incarnation of it, holds each of a shard's replicas.
//!
//! A node cannot tell an old disk from a good one, so every start begins a new incarnation. Peers keep track of
//! each other's [`lives`], and a new one must [rejoin](crate::recovery::rejoin) before it counts towards anything.
//! A node that takes a replica over from another is only one more incarnation; [`tenancy`] has the rest of a move.

pub mod lives;
pub mod tenancy;
