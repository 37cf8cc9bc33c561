//! Ordered operations.
//!
//! An object's `agreed` point moves by [`entry`], one for each *turn*. The replica that takes a request
//! will [`ask`]: it sends an [`offer`] to every other. Each is a [`witness`], and reports to the leader
//! whether it has edits that the asker lacks.
//!
//! The leader ([`lead`]) does not wait for the reports. It proposes a *tentative* entry at once, so the gather
//! runs beside the commit, and then gives its [`ruling`]: the entry stands, or is amended with what the reports
//! named. Until then the entry stays [`undecided`] everywhere. A new term lets all that is undecided stand.
//!
//! So a claim takes one round trip if it enters where its leader sits. That is the list's *home*: the seat that
//! comes first in its shard's [`election`]. Each shard has one Raft [`group`], which never ticks.

pub mod ask;
pub mod election;
pub mod entry;
pub mod group;
pub mod lead;
pub mod offer;
pub mod raft_log;
pub mod ruling;
pub mod tidy;
pub mod undecided;
pub mod witness;
