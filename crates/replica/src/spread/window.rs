//! How much catching up a host does at once.
//!
//! The window of objects in flight grows while fetches come back promptly, and shrinks when they queue.
//! Delay is the one signal that shows a full link, a busy disk and a busy thread, at either end.

use std::time::Duration;

use super::catch_up::Pull;

/// Queueing beyond this would be felt by live requests.
const TOLERATED: Duration = Duration::from_millis(20);
/// A busy machine delays everything a little, and a catch-up must still end. Only a full link delays it this much,
/// and then the window may shrink below its usual least.
const CHOKED: Duration = Duration::from_millis(150);
const LEAST_WHEN_CHOKED: usize = 8;
const MOST_SHARDS: usize = 256;
const OBJECTS_FOR_A_LISTING: usize = 8;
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
    /// Listings that are asked for and have not come.
    listings: usize,
    taken_in_turn: usize,
    listed_in_tick: usize,
}

impl Window {
    pub fn new(bounds: (usize, usize)) -> Self {
        Self {
            bounds,
            size: bounds.0 as f64,
            in_flight: 0,
            queued: 0,
            listings: 0,
            taken_in_turn: 0,
            listed_in_tick: 0,
        }
    }

    pub fn begin_tick(&mut self) {
        self.listed_in_tick = 0;
    }

    pub fn begin_turn<'a>(&mut self, pulls: impl Iterator<Item = &'a Pull>) {
        (self.in_flight, self.queued, self.listings, self.taken_in_turn) = (0, 0, 0, 0);
        for pull in pulls {
            self.in_flight += pull.in_flight();
            self.queued += pull.queued();
            self.listings += usize::from(pull.awaits_listing());
        }
    }

    pub fn is_choked(&self) -> bool {
        self.in_flight > 0 && self.size < self.bounds.0 as f64 / 2.0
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
            && self.listings * OBJECTS_FOR_A_LISTING < self.size as usize
            && self.listed_in_tick < LISTED_IN_A_TICK
    }

    /// A shard has begun. Its peer is taken to have as many objects in memory as it has itself.
    pub fn admitted(&mut self, cached_objects: usize) {
        self.listings += 1;
        self.listed_in_tick += cached_objects;
    }

    pub fn answered(&mut self, took: Duration, round_trip: Duration) {
        let (least, most) = self.bounds;
        let tolerated = if self.size > least as f64 { TOLERATED } else { CHOKED };
        // By a quarter up or a third down in each round trip.
        let step = if took > round_trip + tolerated { -0.33 } else { 0.25 };
        self.size = (self.size + step).clamp(LEAST_WHEN_CHOKED.min(least) as f64, most as f64);
    }
}
