//! One direction between two regions, and how its bandwidth is shared.
//!
//! Senders with something to send take turns, and a turn is short. So each busy connection gets an
//! equal share, and a small message waits for one turn of each, never for their backlogs. Bytes that
//! do not fit stay in the sender's socket, as they would behind a real bottleneck.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use super::conditions::Conditions;
use super::connection::EndId;
use super::directory::Route;
use super::impairment::Fates;

pub const LONGEST_TURN: usize = 256 << 10;
const SHORTEST_TURN: usize = 1500;
const TURN_TIME: Duration = Duration::from_micros(500);
/// Unused time is kept for this long, so that a carrier that wakes late loses no bandwidth.
const CREDIT: Duration = Duration::from_millis(5);

pub struct Link {
    pub route: Arc<Route>,
    /// In bytes a second.
    cap: Option<f64>,
    /// When the bytes taken so far will all have left.
    free_at: Instant,
    /// Each end is here at most once.
    pub waiting: VecDeque<EndId>,
    pub fates: Fates,
}

impl Link {
    pub fn new(route: Arc<Route>, conditions: &Conditions, now: Instant) -> Self {
        let fates = Fates::new(rand::random(), now);
        let mut link = Self { route, cap: None, free_at: now, waiting: VecDeque::new(), fates };
        link.impose(conditions, now);
        link
    }

    pub fn impose(&mut self, conditions: &Conditions, now: Instant) {
        self.fates.impairment = conditions.impairments.get(&self.route);
        let cap = conditions.caps.get(&self.route);
        if cap != self.cap {
            self.cap = cap;
            self.free_at = now;
        }
    }

    pub fn next_turn_at(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then_some(self.free_at)
    }

    /// Whose turn it is, and how many bytes it may send.
    pub fn next_turn(&mut self, now: Instant) -> Option<(EndId, usize)> {
        if self.free_at > now {
            return None;
        }
        let bytes = self.cap.map_or(LONGEST_TURN, |cap| (cap * TURN_TIME.as_secs_f64()) as usize);
        Some((self.waiting.pop_front()?, bytes.clamp(SHORTEST_TURN, LONGEST_TURN)))
    }

    /// Accounts for bytes that are sent now, and says when they arrive.
    pub fn send(&mut self, bytes: usize, now: Instant) -> Instant {
        self.route.bytes.fetch_add(bytes as u64, Ordering::Relaxed);
        if let Some(cap) = self.cap {
            self.free_at = self.free_at.max(now - CREDIT) + Duration::from_secs_f64(bytes as f64 / cap);
        }
        self.free_at.max(now) + self.route.delay + self.fates.impairment.one_way_delay()
    }
}
