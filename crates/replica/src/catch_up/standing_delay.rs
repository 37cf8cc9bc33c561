//! How long messages would queue with no catch-up at all.
//!
//! A starved machine or a slow disk delays every lane for as long as the load lasts, and a catch-up that yielded to that
//! would never end. So a [window](super::window) that stays narrow is all but closed for a moment. What delay is left then
//! is not its doing. Nor is a longer one that lasts while the window is as narrow again, since the first may have been measured
//! in a lull. See `journal/bugs/catch-up-yielded-for-ever.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_mesh::NodeId;

/// A hiccup narrows the window for less.
const NARROW_FOR: Duration = Duration::from_secs(1);
/// For probes to show that the catch-up's own queue is gone.
const SETTLING: Duration = Duration::from_millis(700);
const MEASURING: Duration = Duration::from_secs(1);
const VALID_FOR: Duration = Duration::from_secs(20);

/// What a fetch found, beyond the round trip.
#[derive(Clone, Copy, Default)]
pub struct Delays {
    pub own: Duration,
    /// Of claims and edits for the same peer.
    pub others: Duration,
}

#[derive(Default)]
pub struct StandingDelay {
    phase: Phase,
    /// The longest that were not its doing, since the latest measurement began.
    by_source: BTreeMap<NodeId, Delays>,
    /// When the window was last wider than during a measurement.
    last_open: Duration,
}

#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Unsuspected,
    SuspectedSince(Duration),
    MeasuredFrom(Duration),
    KnownUntil(Duration),
}

impl StandingDelay {
    /// The window `is_narrow` below its usual least, and `is_drained` with hardly any fetches in flight.
    pub fn advance(&mut self, is_narrow: bool, is_drained: bool, now: Duration) {
        use Phase::*;
        self.phase = match self.phase {
            MeasuredFrom(from) if now < from && !is_drained => MeasuredFrom(now + SETTLING),
            MeasuredFrom(from) if now < from + MEASURING || self.by_source.is_empty() => return,
            MeasuredFrom(_) => return self.phase = KnownUntil(now + VALID_FOR),
            KnownUntil(until) if now < until => return,
            _ if !is_narrow => Unsuspected,
            SuspectedSince(since) if now < since + NARROW_FOR => return,
            SuspectedSince(_) => MeasuredFrom(now + SETTLING),
            Unsuspected | KnownUntil(_) => SuspectedSince(now),
        };
        self.by_source.clear();
    }

    /// The window `is_closed` if it is at its narrowest, and drained.
    pub fn note(&mut self, source: NodeId, delays: Delays, is_closed: bool, now: Duration) {
        if !is_closed {
            self.last_open = now;
        }
        let is_standing = match self.phase {
            Phase::MeasuredFrom(from) => now >= from,
            Phase::KnownUntil(_) => now >= self.last_open + SETTLING,
            Phase::Unsuspected | Phase::SuspectedSince(_) => false,
        };
        if is_standing {
            let longest = self.by_source.entry(source).or_default();
            (longest.own, longest.others) = (longest.own.max(delays.own), longest.others.max(delays.others));
        }
    }

    pub fn is_being_measured(&self) -> bool {
        matches!(self.phase, Phase::MeasuredFrom(_))
    }

    /// The part of these delays that the catch-up may have caused.
    pub fn beyond(&self, source: NodeId, delays: Delays) -> Delays {
        self.by_source.get(&source).map_or(delays, |longest| Delays {
            own: delays.own.saturating_sub(longest.own),
            others: delays.others.saturating_sub(longest.others),
        })
    }
}
