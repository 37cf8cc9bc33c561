//! What a worker says of itself when asked. It counts in plain memory, so a request pays for no atomics.

use std::time::Duration;

use trellis_replica::{Action, Status};

use super::Worker;

pub struct Report {
    pub host: Status,
    pub waits: Waits,
    pub queued: usize,
    pub under_way: usize,
    pub passed_on: u64,
}

impl Worker {
    pub(super) fn report(&self) -> Report {
        Report {
            host: self.host.status(),
            waits: self.waits.clone(),
            queued: self.node.inboxes.all()[self.index].queued_requests(),
            under_way: self.shedding.iter().map(|it| it.under_way()).sum(),
            passed_on: self.passed_on,
        }
    }
}

/// How long this node's own clients waited, for each of [`Waits::KINDS`].
#[derive(Clone, Default)]
pub struct Waits(pub [Histogram; Waits::KINDS.len()]);

#[derive(Clone, Default)]
pub struct Histogram {
    /// One for each of [`Waits::BOUNDS_MICROS`], and one for the rest.
    pub counts: [u64; Waits::BOUNDS_MICROS.len() + 1],
    pub sum_micros: u64,
}

impl Waits {
    pub const KINDS: [&str; 5] = ["edit", "read", "ordered", "ordered_read", "outcome"];
    pub const BOUNDS_MICROS: [u64; 18] = [
        250, 500, 1_000, 2_000, 3_000, 5_000, 10_000, 25_000, 50_000, 100_000, 125_000, 150_000, 175_000,
        200_000, 300_000, 500_000, 1_000_000, 2_500_000,
    ];

    pub fn observe(&mut self, action: &Action, wait: Duration) {
        let kind = match action {
            Action::Edit { .. } => return self.observe_edit(wait),
            Action::Read | Action::Cover => 1,
            Action::Order { .. } => 2,
            Action::OrderedRead => 3,
            Action::Outcome { .. } => 4,
            Action::Names(_) | Action::Feed(_) | Action::FeedSince(..) => return,
        };
        self.count(kind, wait);
    }

    pub fn observe_edit(&mut self, wait: Duration) {
        self.count(0, wait);
    }

    fn count(&mut self, kind: usize, wait: Duration) {
        let histogram = &mut self.0[kind];
        let micros = wait.as_micros() as u64;
        histogram.counts[Self::BOUNDS_MICROS.iter().take_while(|&&bound| bound < micros).count()] += 1;
        histogram.sum_micros += micros;
    }

    pub fn add(&mut self, other: &Self) {
        for (ours, theirs) in self.0.iter_mut().zip(&other.0) {
            ours.sum_micros += theirs.sum_micros;
            ours.counts.iter_mut().zip(theirs.counts).for_each(|(count, more)| *count += more);
        }
    }
}
