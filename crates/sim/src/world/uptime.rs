//! A process's monotonic clock. It never goes back, but it may leap ahead or stand still.

use std::time::Duration;

pub struct Uptime {
    /// What it read at some true time.
    reading: Duration,
    at: Duration,
    is_still: bool,
    /// By how much it has leapt in all.
    pub leapt: Duration,
}

impl Uptime {
    pub fn starting_at(now: Duration) -> Self {
        Self { reading: Duration::ZERO, at: now, is_still: false, leapt: Duration::ZERO }
    }

    pub fn read(&self, now: Duration) -> Duration {
        if self.is_still { self.reading } else { self.reading + (now - self.at) }
    }

    /// The true time at which it will read this, if nothing happens to it.
    pub fn when(&self, reading: Duration) -> Duration {
        self.at + reading.saturating_sub(self.reading)
    }

    pub fn leap(&mut self, by: Duration) {
        self.reading += by;
        self.leapt += by;
    }

    pub fn set_still(&mut self, now: Duration, is_still: bool) {
        *self = Self { reading: self.read(now), at: now, is_still, ..*self };
    }
}
