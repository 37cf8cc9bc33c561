//! The agreed log.
//!
//! An object's `agreed` point moves by [entry](crate::claims::entry), one for each *turn*. Each shard has one Raft [`group`]
//! for them. It never ticks: an [`election`] starts when the mesh loses the leader.
//! [`claims`](crate::claims) puts operations in the log.

mod congestion;
pub mod early_appends;
pub mod election;
pub mod group;
pub mod log_allowance;
pub mod raft_log;
pub mod silent_leader;
