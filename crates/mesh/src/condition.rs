//! A node's verdict on itself.
//!
//! Heartbeats come from a thread of their own, so they keep flowing when the disk or a host has stalled.
//! The node therefore has to say so, and it knows sooner and more surely than a peer could guess.

use std::time::Duration;

use crate::leading::{Absence, Stalls};
use crate::stumbles::Stumbles;

const SLOW_SYNC: Duration = Duration::from_millis(100);
/// A disk is slow when this many of the last `SYNCS_REMEMBERED` readings had a slow sync.
const SLOW_SYNCS: u32 = 3;
const SYNCS_REMEMBERED: u32 = 4;
const STALL: Duration = Duration::from_millis(350);
/// Slowness shows only now and then on a quiet node, so it is remembered longer than what shows throughout.
const AILING_AFTER_SLOWNESS: Duration = Duration::from_secs(3);
const AILING_AFTER_STALL: Duration = Duration::from_secs(1);

/// One reading of this node's state. Take one about every 100 ms. The default is a node in good order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Condition {
    /// The slowest sync that has ended since the last reading.
    pub finished_sync: Option<Duration>,
    /// How long the current sync has taken so far.
    pub sync_in_progress: Duration,
    /// The longest that any host thread has spent on its current turn, or any reader of the store on one read.
    pub stuck: Duration,
    /// It has more requests than it can serve, and not from one list or household alone.
    pub overloaded: bool,
    /// A good part of its shards are copying what they have missed.
    pub catching_up: bool,
    pub disk_full: bool,
    pub stopping: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Fitness {
    /// One bit for each recent reading with a sync, set if that was slow.
    slow_syncs: u8,
    stalled_since: Option<Duration>,
    unable: bool,
    ailing_until: Duration,
    stumbles: Stumbles,
    pub stalls: Stalls,
    pub absence: Absence,
}

impl Fitness {
    pub fn read(&mut self, now: Duration, condition: Condition) {
        if let Some(sync) = condition.finished_sync {
            let slow = sync >= SLOW_SYNC;
            self.slow_syncs = (self.slow_syncs << 1 | u8::from(slow)) & ((1 << SYNCS_REMEMBERED) - 1);
            if slow && self.slow_syncs.count_ones() >= SLOW_SYNCS {
                self.ail_until(now + AILING_AFTER_SLOWNESS);
            }
        }
        let waited = condition.sync_in_progress.max(condition.stuck);
        self.stalls.note(now, waited);
        if condition.overloaded {
            self.stalls.note_overload(now);
        }
        if condition.catching_up {
            self.absence.note_catching_up(now);
        }
        // Work that spans a pause of the whole process looks stalled, and that pause is already counted.
        let stalled = waited.min(self.stumbles.since_last(now)) >= STALL;
        if stalled {
            self.stalled_since.get_or_insert(now.saturating_sub(waited));
        } else if let Some(since) = self.stalled_since.take() {
            self.stumbles.note(now, now - since);
        }
        let unable = stalled || condition.disk_full || condition.stopping;
        if std::mem::replace(&mut self.unable, unable) && !unable {
            self.ail_until(now + AILING_AFTER_STALL);
        }
    }

    pub fn note_pause(&mut self, now: Duration, length: Duration) {
        self.stumbles.note(now, length);
        self.stalls.note(now, length);
        self.absence.note_pause(now, length);
    }

    pub fn is_ailing(&self, now: Duration) -> bool {
        self.unable || now < self.ailing_until || !self.stumbles.is_steady(now)
    }

    fn ail_until(&mut self, until: Duration) {
        self.ailing_until = self.ailing_until.max(until);
    }
}
