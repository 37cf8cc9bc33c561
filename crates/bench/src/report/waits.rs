//! A histogram of waits, in which a failure is a wait without end.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// JSON has no infinity, and `null` would pass for zero in a careless comparison.
pub const ENDLESS_MS: f64 = 1e9;

/// In microseconds. A percentile is rounded up, by less than 1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Waits {
    answered: Histogram<u64>,
    pub failed: u64,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    /// Microseconds, and how many waited that long.
    answered: Vec<(u32, u64)>,
    failed: u64,
}

impl Default for Waits {
    fn default() -> Self {
        Self { answered: Histogram::new(2).expect("two digits are within the histogram's range"), failed: 0 }
    }
}

impl Waits {
    pub fn record(&mut self, wait: Duration) {
        self.record_many(wait.as_micros().try_into().unwrap_or(u32::MAX), 1);
    }

    fn record_many(&mut self, micros: u32, count: u64) {
        self.answered.record_n(micros.into(), count).expect("the histogram grows to fit");
    }

    pub fn fail(&mut self) {
        self.failed += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        self.answered.add(&other.answered).expect("the histogram grows to fit");
        self.failed += other.failed;
    }

    pub fn sum<'a>(all: impl IntoIterator<Item = &'a Self>) -> Self {
        all.into_iter().fold(Self::default(), |mut sum, waits| {
            sum.merge(waits);
            sum
        })
    }

    pub fn answered(&self) -> u64 {
        self.answered.len()
    }

    /// The wait that this share of the calls kept within. Zero if there were none.
    pub fn quantile_ms(&self, share: f64) -> f64 {
        let rank = (share * (self.answered() + self.failed) as f64).ceil();
        match self.answered() as f64 {
            answered if rank > answered => ENDLESS_MS,
            0.0 => 0.0,
            // Half a call less, so that rounding cannot reach into the next rank.
            answered => self.answered.value_at_quantile((rank - 0.5) / answered) as f64 / 1000.0,
        }
    }
}

impl From<Stored> for Waits {
    fn from(stored: Stored) -> Self {
        let mut waits = Self { failed: stored.failed, ..Self::default() };
        stored.answered.into_iter().for_each(|(micros, count)| waits.record_many(micros, count));
        waits
    }
}

impl From<Waits> for Stored {
    fn from(waits: Waits) -> Self {
        let buckets = waits.answered.iter_recorded();
        let answered =
            buckets.map(|bucket| (bucket.value_iterated_to() as u32, bucket.count_at_value())).collect();
        Self { answered, failed: waits.failed }
    }
}

#[test]
fn failures_are_the_longest_waits_also_after_a_trip_through_a_file() {
    let mut waits = Waits::default();
    (1..=98).for_each(|millis| waits.record(Duration::from_millis(millis)));
    (0..2).for_each(|_| waits.fail());
    let waits: Waits = serde_json::from_str(&serde_json::to_string(&waits).unwrap()).unwrap();
    assert!((50.0..50.5).contains(&waits.quantile_ms(0.5)));
    assert!((98.0..99.0).contains(&waits.quantile_ms(0.98)));
    assert_eq!(waits.quantile_ms(0.99), ENDLESS_MS);
}
