//! How far apart the regions are.

use std::collections::BTreeMap;
use std::time::Duration;

pub const REGIONS: [&str; 5] = ["west", "central", "north", "south", "east"];

const MILLISECONDS: [(&str, &str, u64); 10] = [
    ("west", "central", 60),
    ("west", "north", 80),
    ("west", "south", 120),
    ("west", "east", 150),
    ("central", "north", 70),
    ("central", "south", 100),
    ("central", "east", 140),
    ("north", "south", 90),
    ("north", "east", 130),
    ("south", "east", 75),
];

/// The round trip between each two regions. Inside a region there is no delay.
#[derive(Clone, Debug)]
pub struct RoundTrips {
    pairs: BTreeMap<(String, String), Duration>,
    other_pairs: Duration,
}

impl RoundTrips {
    /// The distances between [`REGIONS`]: 60 to 150 ms.
    pub fn five_regions() -> Self {
        MILLISECONDS.into_iter().fold(Self::uniform(Duration::ZERO), |round_trips, (region, other, ms)| {
            round_trips.with(region, other, Duration::from_millis(ms))
        })
    }

    pub fn uniform(round_trip: Duration) -> Self {
        Self { pairs: BTreeMap::new(), other_pairs: round_trip }
    }

    pub fn with(mut self, region: &str, other: &str, round_trip: Duration) -> Self {
        self.pairs.insert(pair(region, other), round_trip);
        self
    }

    /// Multiplies every round trip by `factor`, which must be finite and not negative.
    pub fn scaled(mut self, factor: f64) -> Self {
        for round_trip in self.pairs.values_mut().chain([&mut self.other_pairs]) {
            *round_trip = round_trip.mul_f64(factor);
        }
        self
    }

    pub fn between(&self, region: &str, other: &str) -> Duration {
        if region == other {
            return Duration::ZERO;
        }
        self.pairs.get(&pair(region, other)).copied().unwrap_or(self.other_pairs)
    }
}

/// The same key for both orders.
pub(super) fn pair(region: &str, other: &str) -> (String, String) {
    (region.min(other).to_owned(), region.max(other).to_owned())
}
