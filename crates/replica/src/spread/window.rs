//! How much catching up a host does at once.
//!
//! The window of objects in flight grows while fetches come back promptly, and shrinks when they queue.
//! Delay is the one signal that shows a full link, a busy disk and a busy thread, at either end.

use std::time::Duration;

/// Queueing beyond this would be felt by live requests.
const TOLERATED: Duration = Duration::from_millis(20);
const MOST_SHARDS: usize = 256;
/// A window that opened all at once would make one turn of the loop long.
const MOST_IN_A_TURN: usize = 128;
/// Shards list well ahead of the window, so that what is needed soon on any of them goes first.
const WINDOWS_AHEAD: usize = 16;
/// A peer looks through all its cached objects of a shard to list it. This many take it a few milliseconds.
const LISTED_IN_A_TICK: usize = 16_384;

pub struct Window {
    bounds: (usize, usize),
    size: f64,
    in_flight: usize,
    queued: usize,
    taken_in_turn: usize,
    listed_in_tick: usize,
}

impl Window {
    pub fn new(bounds: (usize, usize)) -> Self {
        Self { bounds, size: bounds.0 as f64, in_flight: 0, queued: 0, taken_in_turn: 0, listed_in_tick: 0 }
    }

    pub fn begin_tick(&mut self) {
        self.listed_in_tick = 0;
    }

    pub fn begin_turn(&mut self, in_flight: usize, queued: usize) {
        (self.in_flight, self.queued, self.taken_in_turn) = (in_flight, queued, 0);
    }

    pub fn has_room(&self) -> bool {
        self.in_flight < self.size as usize && self.taken_in_turn < MOST_IN_A_TURN
    }

    pub fn take(&mut self) {
        self.taken_in_turn += 1;
        self.in_flight += 1;
    }

    /// Whether to begin on another shard, with `pulling` under way.
    pub fn admits_another(&self, pulling: usize) -> bool {
        pulling < MOST_SHARDS
            && self.queued <= WINDOWS_AHEAD * self.bounds.1
            && self.listed_in_tick < LISTED_IN_A_TICK
    }

    /// A shard has begun. Its peer is taken to have as many objects in memory as it has itself.
    pub fn admitted(&mut self, cached_objects: usize) {
        self.listed_in_tick += cached_objects;
    }

    pub fn answered(&mut self, took: Duration, round_trip: Duration) {
        // By a quarter up or a third down in each round trip.
        let step = if took > round_trip + TOLERATED { -0.33 } else { 0.25 };
        self.size = (self.size + step).clamp(self.bounds.0 as f64, self.bounds.1 as f64);
    }
}
