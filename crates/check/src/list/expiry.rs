//! When a claim with `for_s` may have ended by itself, and when it must have.

use crate::circumstances::Circumstances;
use crate::history::{Attempt, Call, Text};

/// By how much the clocks of two nodes may differ, if neither is called wrong.
const CLOCK_ERROR_US: u64 = 100_000;
/// "Within seconds".
const MAX_DELAY_US: u64 = 5_000_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TimedClaim<'a> {
    pub items: &'a [Text],
    pub shopper: &'a Text,
    id: &'a str,
    lasts_us: u64,
    sent_us: u64,
}

impl<'a> TimedClaim<'a> {
    pub fn of(call: &'a Call, id: &'a str, sent_us: u64) -> Option<Self> {
        let (items, shopper, seconds) = call.timed_claim()?;
        Some(Self { items, shopper, id, lasts_us: u64::from(seconds) * 1_000_000, sent_us })
    }

    pub fn may_have_ended_for(&self, witness: &Attempt, run: &Circumstances) -> bool {
        run.were_most_clocks_wrong_by(witness.answered_us)
            || !run.precedes(witness.answered_us + CLOCK_ERROR_US, self.sent_us + self.lasts_us)
    }

    /// Only a final read is sure to be of a replica that is up to date, in a cluster that can order.
    pub fn must_have_ended_for(&self, read: &Attempt, won: &Attempt, run: &Circumstances) -> bool {
        read.is_final
            && !run.node_clocks_skewed
            && run.precedes(won.answered_us + self.lasts_us + MAX_DELAY_US, read.sent_us)
    }
}
