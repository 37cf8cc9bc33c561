//! Which node, and which incarnation of it, holds each of a shard's replicas.
//!
//! A node cannot tell an old disk from a good one, so every start begins a new incarnation. Peers keep track of
//! each other's [`lives`], and a new one must [rejoin](crate::recovery::rejoin) before it counts towards anything.
//! A node that takes a replica over from another is only one more incarnation; [`tenancy`] has the rest of a move.
//!
//! A replica may not have heard of a move, and take the last tenant's word for a region. So an heir takes no edit until
//! it is [announced](announcing), and whoever must be sure of having asked every tenant holds a [`roll_call`].

mod announcing;
pub mod lives;
pub mod roll_call;
pub mod tenancy;
