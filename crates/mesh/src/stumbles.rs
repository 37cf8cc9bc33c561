//! Telling something that keeps dropping out from something that dropped out once.
//!
//! Stumbles fill a leaky bucket. One alone never fills it, however long, so a node that restarts or a link
//! that heals is trusted at once. Two outages within four seconds do, as does a run of short pauses.

use std::time::Duration;

const HEAVIEST: Duration = Duration::from_millis(300);
const FULL: Duration = Duration::from_millis(500);
/// Calm drains the bucket at one part in this many.
const DRAIN: u32 = 40;
const FORGOTTEN_AFTER: Duration = Duration::from_secs(6);
const DISTRUSTED_FOR: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct Stumbles {
    weight: Duration,
    last_end: Option<Duration>,
    distrusted_until: Duration,
}

impl Stumbles {
    /// Notes a stumble that has just ended.
    pub fn note(&mut self, now: Duration, length: Duration) {
        let period = self.since_last(now);
        let drained = if period < FORGOTTEN_AFTER { period.saturating_sub(length) / DRAIN } else { FULL };
        let left = self.weight.saturating_sub(drained);
        self.weight = FULL.min(left + length.min(HEAVIEST));
        self.last_end = Some(now);
        if self.weight == FULL {
            self.distrusted_until = now + DISTRUSTED_FOR;
        }
    }

    pub fn since_last(&self, now: Duration) -> Duration {
        self.last_end.map_or(Duration::MAX, |end| now.saturating_sub(end))
    }

    pub fn is_steady(&self, now: Duration) -> bool {
        now >= self.distrusted_until
    }
}
