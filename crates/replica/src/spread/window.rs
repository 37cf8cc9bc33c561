//! How much catching up a host does at once.
//!
//! The window of objects in flight grows while fetches come back promptly, and shrinks when they queue.
//! Delay is the one signal that shows a full link, a busy disk and a busy thread, at either end.

use std::time::Duration;

/// Queueing beyond this would be felt by live requests.
const TOLERATED: Duration = Duration::from_millis(40);
const MOST_SHARDS: usize = 64;

pub struct Window {
    bounds: (usize, usize),
    size: f64,
    in_flight: usize,
    queued: usize,
}

impl Window {
    pub fn new(bounds: (usize, usize)) -> Self {
        Self { bounds, size: bounds.0 as f64, in_flight: 0, queued: 0 }
    }

    pub fn set_load(&mut self, in_flight: usize, queued: usize) {
        (self.in_flight, self.queued) = (in_flight, queued);
    }

    pub fn has_room(&self) -> bool {
        self.in_flight < self.size as usize
    }

    pub fn take(&mut self) {
        self.in_flight += 1;
    }

    /// Whether to begin on another shard, with `pulling` under way.
    pub fn admits_another(&self, pulling: usize) -> bool {
        pulling < MOST_SHARDS && self.queued <= 2 * self.size as usize
    }

    pub fn answered(&mut self, took: Duration, round_trip: Duration) {
        // By a quarter up or a third down in each round trip.
        let step = if took > round_trip + TOLERATED { -0.33 } else { 0.25 };
        self.size = (self.size + step).clamp(self.bounds.0 as f64, self.bounds.1 as f64);
    }
}
