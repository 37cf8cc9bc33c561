//! The budgets that a node's hosts share, since one list or shard may need more than its host's part.

/// What some of a node's hosts take of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// See [`super::long_objects`].
    pub long_objects: usize,
    pub long_bytes: usize,
    /// The part of that in edits that are too recent to be forgotten, even with every replica present.
    pub recent_bytes: usize,
    /// The part that no collection will free.
    pub lasting_bytes: usize,
    /// How much more their shards may remember for absent replicas. Below zero if they need others' room.
    pub room_to_remember: i128,
    pub shards: usize,
    /// Those that are getting, for the first time since the start, what they have missed.
    pub stale_shards: usize,
    /// Those that are getting what they have missed, for whatever reason.
    pub shards_catching_up: usize,
}

impl Usage {
    /// Of a host that has yet to count. No replica may be given up on a guess.
    pub const UNKNOWN: Self = Self {
        long_objects: 0,
        long_bytes: 0,
        recent_bytes: 0,
        lasting_bytes: 0,
        room_to_remember: u64::MAX as i128,
        shards: 0,
        stale_shards: 1,
        shards_catching_up: 0,
    };
}

impl std::ops::Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            long_objects: self.long_objects + other.long_objects,
            long_bytes: self.long_bytes + other.long_bytes,
            recent_bytes: self.recent_bytes + other.recent_bytes,
            lasting_bytes: self.lasting_bytes + other.lasting_bytes,
            room_to_remember: self.room_to_remember + other.room_to_remember,
            shards: self.shards + other.shards,
            stale_shards: self.stale_shards + other.stale_shards,
            shards_catching_up: self.shards_catching_up + other.shards_catching_up,
        }
    }
}
