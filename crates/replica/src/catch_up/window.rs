//! How much catching up a host does at once.
//!
//! The window of objects in flight grows while fetches come back promptly, and shrinks when they queue.
//! Delay is the one signal that shows a full link, a busy disk and a busy thread, at either end.
//!
//! Whatever has been asked for comes, and is written twice: to the log, and to the store. A window of long objects
//! could so fill a disk that has room for the result. So on a nearly full disk the window also has a bound in bytes.
//!
//! A source that has stopped answering would fill the window, and hold up the shards that copy from others, perhaps
//! with claims waiting for them. So each source has a small share of its own beside it.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_lattice::Key;
use trellis_mesh::NodeId;

use super::pull::{Need, Pull};
use super::standing_delay::{Delays, StandingDelay};
use crate::host::queues::JAMMED;

/// With no catch-up at all, a probe between busy nodes waits 20 to 40 ms: at each end for a turn, for a sync, and in the
/// live lane for its batch. A limit within that range closes the window for as long as the load lasts.
const TOLERATED: Duration = Duration::from_millis(60);
/// A catch-up must end on a busy machine too, so only a jam, or a queue ahead of claims, takes the window below its usual least.
const NARROWEST: usize = 8;
const SHARES_FOR_SOURCES: usize = 8;
const STUCK_AFTER: Duration = Duration::from_secs(1);
const MOST_SHARDS: usize = 256;
const OBJECTS_FOR_A_LISTING: usize = 8;
/// A window that opened all at once would make one turn of the loop long.
const MOST_IN_A_TURN: usize = 128;
const TICKS_IN_A_ROUND_TRIP: usize = 8;
/// Shards list well ahead of the window, so that what is needed soon on any of them goes first.
const WINDOWS_AHEAD: usize = 16;
/// A peer looks through all its cached objects of a shard to list it. This many take it a few milliseconds.
const LISTED_IN_A_TICK: usize = 16_384;

pub struct Window {
    bounds: (usize, usize),
    size: f64,
    standing_delay: StandingDelay,
    in_flight: usize,
    /// Of the objects in flight, and of all that has yet to reach the disk.
    bytes: u64,
    max_bytes: u64,
    queued: usize,
    /// Listings that are asked for and have not come.
    listings: usize,
    /// The objects in flight and the listings, for each source.
    by_source: BTreeMap<NodeId, (usize, usize)>,
    taken_in_turn: usize,
    listed_in_tick: usize,
    extras_in_tick: usize,
    last_progress: Duration,
}

impl Window {
    pub fn new(bounds: (usize, usize)) -> Self {
        Self {
            bounds,
            size: bounds.0 as f64,
            standing_delay: StandingDelay::default(),
            in_flight: 0,
            bytes: 0,
            max_bytes: u64::MAX,
            queued: 0,
            listings: 0,
            by_source: BTreeMap::new(),
            taken_in_turn: 0,
            listed_in_tick: 0,
            extras_in_tick: 0,
            last_progress: Duration::ZERO,
        }
    }

    pub fn set_max_bytes(&mut self, bytes: u64) {
        self.max_bytes = bytes;
    }

    pub fn begin_tick(&mut self) {
        (self.listed_in_tick, self.extras_in_tick) = (0, 0);
    }

    pub fn begin_turn<'a>(&mut self, pulls: impl Iterator<Item = &'a Pull>, unsynced_bytes: usize) {
        self.bytes = unsynced_bytes as u64;
        (self.in_flight, self.queued, self.listings, self.taken_in_turn) = (0, 0, 0, 0);
        self.by_source.clear();
        for pull in pulls {
            let (objects, listings) = self.by_source.entry(pull.source()).or_default();
            (*objects, *listings) =
                (*objects + pull.in_flight(), *listings + usize::from(pull.awaits_page()));
            self.in_flight += pull.in_flight();
            self.bytes += pull.bytes_in_flight();
            self.queued += pull.queued();
            self.listings += usize::from(pull.awaits_page());
        }
    }

    fn open_size(&self) -> usize {
        if self.standing_delay.is_being_measured() {
            NARROWEST.min(self.size as usize)
        } else {
            self.size as usize
        }
    }

    fn has_room(&self, source: NodeId) -> bool {
        let (size, own) = (self.open_size(), self.by_source.get(&source).map_or(0, |(objects, _)| *objects));
        (self.in_flight < size || own * SHARES_FOR_SOURCES < size)
            && (self.bytes < self.max_bytes || own == 0)
            && self.taken_in_turn < MOST_IN_A_TURN
    }

    /// A source may be unable to give one object for long, as when it is repairing that one itself. If such objects
    /// fill the window, each of the other shards goes on with one at a time.
    pub fn admits_object(&self, source: NodeId, in_flight: usize, now: Duration) -> bool {
        self.has_room(source)
            || in_flight == 0 && now > self.last_progress + STUCK_AFTER && self.taken_in_turn < MOST_IN_A_TURN
    }

    /// Whether one more object may be fetched for a change, outside any catch-up. After a restart thousands of
    /// changes lack their past at once, and a jam shows only when it is too late.
    pub fn has_room_for_extra(&self) -> bool {
        self.extras_in_tick * TICKS_IN_A_ROUND_TRIP < self.open_size()
    }

    pub fn take_extra(&mut self) {
        self.extras_in_tick += 1;
    }

    /// Takes a catch-up's next object in hand, if there is room for it.
    pub fn start_object(&mut self, pull: &mut Pull, need: Need, now: Duration) -> Option<Key> {
        let before = pull.bytes_in_flight();
        let key = self.admits_object(pull.source(), pull.in_flight(), now).then(|| pull.start(need))??;
        self.bytes += pull.bytes_in_flight() - before;
        self.take(pull.source());
        Some(key)
    }

    fn take(&mut self, source: NodeId) {
        self.by_source.entry(source).or_default().0 += 1;
        self.taken_in_turn += 1;
        self.in_flight += 1;
    }

    /// Whether to begin on another shard, with `pulling` under way.
    pub fn admits_another(&self, pulling: usize) -> bool {
        pulling < MOST_SHARDS && !self.is_far_ahead() && self.admits_later_round()
    }

    /// The same for a shard that [is finishing](super::CatchUp::is_finishing), however much is queued.
    pub fn admits_later_round(&self) -> bool {
        self.has_room_for_page() && self.listed_in_tick < LISTED_IN_A_TICK
    }

    /// Whether a shard with this many objects `queued` may have more listed.
    pub fn admits_page(&self, source: NodeId, queued: usize) -> bool {
        let is_first = self.by_source.get(&source).is_none_or(|(_, listings)| *listings == 0);
        (queued == 0 || !self.is_far_ahead()) && (self.has_room_for_page() || is_first && queued == 0)
    }

    fn is_far_ahead(&self) -> bool {
        self.queued > WINDOWS_AHEAD * self.bounds.1
    }

    fn has_room_for_page(&self) -> bool {
        self.listings * OBJECTS_FOR_A_LISTING < self.open_size()
    }

    pub fn take_page(&mut self, source: NodeId) {
        self.by_source.entry(source).or_default().1 += 1;
        self.listings += 1;
    }

    /// When a page or an object last came, for any shard.
    pub fn last_progress(&self) -> Duration {
        self.last_progress
    }

    pub fn note_progress(&mut self, at: Duration) {
        self.last_progress = self.last_progress.max(at);
    }

    /// A shard has begun. Its peer is taken to have as many objects in memory as it has itself.
    pub fn admitted(&mut self, cached_objects: usize) {
        self.listings += 1;
        self.listed_in_tick += cached_objects;
    }

    /// A fetch has come back.
    pub fn answered(&mut self, source: NodeId, delays: Delays, is_link_full: bool, now: Duration) {
        let (least, most) = self.bounds;
        let is_drained = self.by_source.get(&source).is_none_or(|(objects, _)| *objects <= NARROWEST);
        self.standing_delay.advance(self.size < least as f64 && !is_link_full, is_drained, now);
        let is_closed = self.size as usize <= NARROWEST && is_drained && !is_link_full;
        self.standing_delay.note(source, delays, is_closed, now);
        if self.standing_delay.is_being_measured() {
            return;
        }
        // On a full link, each fetch adds to the queue, whoever began it.
        let Delays { own, others } =
            if is_link_full { delays } else { self.standing_delay.beyond(source, delays) };
        // What delays every lane alike is no queue of fetches.
        let own = own.saturating_sub(others);
        let is_too_wide = if self.size > least as f64 {
            own.max(others) > TOLERATED
        } else {
            // The narrower it is already, the likelier that something else is to blame.
            own > JAMMED || others > TOLERATED + JAMMED.mul_f64(NARROWEST as f64 / self.size)
        };
        // By a quarter up or a third down in each round trip.
        let step = if is_too_wide { -0.33 } else { 0.25 };
        self.size = (self.size + step).clamp(NARROWEST.min(least) as f64, most as f64);
    }
}

#[test]
fn a_source_that_fills_the_window_and_never_answers_holds_up_no_other() {
    let (mut window, [silent, other]) = (Window::new((64, 64)), [1, 2].map(NodeId));
    let mut fill = |source| {
        let objects = std::iter::from_fn(|| window.has_room(source).then(|| window.take(source))).count();
        (
            objects,
            std::iter::from_fn(|| window.admits_page(source, 0).then(|| window.take_page(source))).count(),
        )
    };
    assert_eq!([fill(silent), fill(other), fill(other)], [(64, 8), (8, 1), (0, 0)]);
}

#[test]
fn objects_that_never_come_hold_up_no_other_shard_of_the_same_source() {
    let (mut window, source) = (Window::new((1, 2)), NodeId(1));
    window.take(source);
    assert!(!window.admits_object(source, 0, STUCK_AFTER));
    assert!(window.admits_object(source, 0, 2 * STUCK_AFTER));
    assert!(!window.admits_object(source, 1, 2 * STUCK_AFTER));
}

#[test]
fn it_opens_on_busy_machines_and_closes_behind_a_queue() {
    let mut window = Window::new((256, 4096));
    let mut settle = |own, others| {
        let [own, others] = [own, others].map(Duration::from_millis);
        (0..100_000).for_each(|_| window.answered(NodeId(1), Delays { own, others }, false, Duration::ZERO));
        window.size.round() as usize
    };
    assert_eq!([settle(70, 40), settle(120, 40), settle(70, 40), settle(400, 400)], [4096, 256, 4096, 8]);
}

#[test]
fn it_yields_only_to_a_delay_that_it_adds_to() {
    let fetched_in_a_minute = |standing_ms: u64, micros_per_fetch: u64, is_link_full| {
        let (mut window, mut now, mut fetched) = (Window::new((256, 4096)), Duration::ZERO, 0);
        while now < Duration::from_secs(60) {
            window.in_flight = window.open_size();
            let delay =
                Duration::from_micros(1000 * standing_ms + micros_per_fetch * window.in_flight as u64);
            (now, fetched) = (now + Duration::from_millis(100) + delay, fetched + window.in_flight);
            window.by_source.insert(NodeId(1), (window.in_flight, 0));
            let delays = Delays { own: delay, others: delay };
            (0..window.in_flight).for_each(|_| window.answered(NodeId(1), delays, is_link_full, now));
        }
        (fetched, window.size)
    };
    for standing_ms in [100, 400] {
        assert!(fetched_in_a_minute(standing_ms, 0, false).0 > 100_000);
        assert!(fetched_in_a_minute(standing_ms, 0, true).1 < 32.0);
    }
    assert!(fetched_in_a_minute(0, 5000, false).1 < 32.0);
}

#[test]
fn a_delay_that_swings_does_not_keep_the_window_narrow() {
    let (mut window, mut now, mut fetched) = (Window::new((256, 4096)), Duration::ZERO, 0);
    while now < Duration::from_secs(120) {
        let delay = Duration::from_millis(if window.standing_delay.is_being_measured() { 150 } else { 450 });
        let in_flight = window.open_size();
        (now, fetched) = (now + Duration::from_millis(100) + delay, fetched + in_flight);
        window.by_source.insert(NodeId(1), (in_flight, 0));
        (0..in_flight)
            .for_each(|_| window.answered(NodeId(1), Delays { own: delay, others: delay }, false, now));
    }
    assert!(
        fetched > 20_000,
        "it stays narrow if it is measured in a lull: {fetched} objects in two minutes"
    );
}
