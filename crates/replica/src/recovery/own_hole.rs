//! What a seat's own Raft log has lost, as opposed to what the replica has heard of others' logs.
//!
//! Both are kept with the [fragments](super::fragments), and both are the ends of logs. But only this one is a sign of harm.
//! A sound disk that stored the other in its place, or handed it to an heir, would pass for damaged and refuse `vouch`.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::raft::raft_log::LogEnd;

/// How far the seat's log had come, if holes have taken that entry.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct OwnHole(LogEnd);

impl OwnHole {
    /// `end` must be from a record of this disk's own log.
    pub(super) fn through(end: LogEnd) -> Self {
        Self(end)
    }

    pub fn exists(self) -> bool {
        self.0.index > 0
    }

    pub fn end(self) -> LogEnd {
        self.0
    }
}

/// As the fixtures have it.
impl fmt::Debug for OwnHole {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(out)
    }
}
