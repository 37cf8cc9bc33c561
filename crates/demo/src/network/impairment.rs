//! What a bad link does to single packets.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

/// The default is a sound link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Impairment {
    /// Of the packets, each way.
    pub loss_percent: f64,
    /// If above 0, the losses come as outages of this length.
    pub burst_ms: f64,
    /// Each packet is held up by as much as this, so that later ones may pass it.
    pub jitter_ms: f64,
    pub duplicate_percent: f64,
    /// Added to the round trip.
    pub delay_ms: f64,
}

impl Impairment {
    pub fn validate(&self) -> Result<()> {
        for (name, value, unit) in self.parts() {
            let max = if unit == "%" { 100.0 } else { 10_000.0 };
            ensure!((0.0..=max).contains(&value), "the {name} must be from 0 to {max}{unit}");
        }
        Ok(())
    }

    /// Such as `1% loss`, for each thing that is wrong.
    pub fn describe(&self) -> impl Iterator<Item = String> {
        let parts = self.parts().into_iter().filter(|(_, value, _)| *value > 0.0);
        parts.map(|(name, value, unit)| format!("{value}{unit} {name}"))
    }

    pub(super) fn one_way_delay(&self) -> Duration {
        millis(self.delay_ms / 2.0)
    }

    fn parts(&self) -> [(&'static str, f64, &'static str); 5] {
        [
            ("loss", self.loss_percent, "%"),
            ("bursts", self.burst_ms, " ms"),
            ("jitter", self.jitter_ms, " ms"),
            ("duplicates", self.duplicate_percent, "%"),
            ("delay", self.delay_ms, " ms"),
        ]
    }
}

/// Draws the fates of the packets on one link.
pub struct Fates {
    pub impairment: Impairment,
    rng: SmallRng,
    /// Until then, every packet shares the fate of the last.
    burst_ends: Instant,
    is_lost: bool,
}

impl Fates {
    pub fn new(seed: u64, now: Instant) -> Self {
        Self {
            impairment: Impairment::default(),
            rng: SmallRng::seed_from_u64(seed),
            burst_ends: now,
            is_lost: false,
        }
    }

    /// How long each copy of the next packet is held up. A lost one has none.
    pub fn draw(&mut self, now: Instant) -> impl Iterator<Item = Duration> {
        let Impairment { loss_percent, burst_ms, jitter_ms, duplicate_percent, .. } = self.impairment;
        if now >= self.burst_ends {
            self.is_lost = self.rng.random_bool(loss_percent / 100.0);
            self.burst_ends = now + millis(burst_ms);
        }
        let copies =
            if self.is_lost { 0 } else { 1 + u8::from(self.rng.random_bool(duplicate_percent / 100.0)) };
        (0..copies).map(move |_| millis(jitter_ms * self.rng.random::<f64>()))
    }
}

fn millis(count: f64) -> Duration {
    Duration::from_secs_f64(count / 1e3)
}

#[test]
fn bursts_lose_the_same_share_in_fewer_runs() {
    let losses = |burst_ms| {
        let start = Instant::now();
        let mut fates = Fates::new(1, start);
        fates.impairment = Impairment { loss_percent: 10.0, burst_ms, ..Impairment::default() };
        let lost = (0..100_000).map(|tick| fates.draw(start + tick * millis(0.5)).count() == 0);
        let lost: Vec<_> = lost.collect();
        (lost.iter().filter(|it| **it).count(), lost.windows(2).filter(|it| *it == [false, true]).count())
    };
    assert!(matches!(losses(0.0), (9000..11_000, 8000..10_000)));
    assert!(matches!(losses(4.0), (9000..11_000, 1000..1300)));
}
