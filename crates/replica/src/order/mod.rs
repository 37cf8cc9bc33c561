//! Ordered operations.
//!
//! An object's `agreed` point moves by [`entry`], one for each *turn*. The replica that takes a request
//! will [`ask`]: it sends an [`offer`] to every other. Each is a [`witness`], and reports whether it has
//! edits that the asker lacks, and whether it now [`holds`] the offer, on disk, for the next turn.
//!
//! - If every witness that the offer names holds it, the leader among them, it is decided, and the asker
//!   answers after that one round trip. The leader records it in Raft afterwards.
//! - Otherwise the same reports are the gather. The leader ([`lead`]) merges what they name, and proposes
//!   the operation for a later turn.
//!
//! Each shard has one Raft [`group`]. It never ticks: an [`election`] starts when the mesh loses the
//! leader, and a new leader must [`recall`] what may have been decided without Raft before it proposes.

pub mod ask;
pub mod collecting;
mod congestion;
pub mod early_appends;
pub mod election;
pub mod entry;
pub mod fragments;
pub mod group;
pub mod holds;
pub mod lead;
pub mod log_allowance;
pub mod lookup;
pub mod offer;
pub mod panel;
pub mod raft_log;
pub mod recall;
pub mod retiring;
#[cfg(test)]
pub mod samples;
pub mod stability;
pub mod tidy;
pub mod witness;
