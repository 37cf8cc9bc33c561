//! How bad a link is that works: the packets that it loses, the delay that it has gained, and what waits for room on it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const BAD_LOSS: f64 = 0.005;
const BAD_DELAY: Duration = Duration::from_millis(30);
/// A burst, such as that of an election, is over sooner.
const BAD_WAITS: Waits = Waits { claims: Duration::from_millis(600), edits: Duration::from_millis(500) };
/// Every change of a wait wakes every host, so it is told in such steps.
const WAIT_STEP_MILLIS: u128 = 25;
/// With each reading, while the link stays full. Its queue of claims empties because they are being held back, and if that
/// were told at once, all of them would be offered together.
const WAIT_FALLS_BY_ONE_IN: u32 = 16;
/// Sending urgent messages twice hides this much loss. Each percent beyond it is worth a detour of `COST_PER_PERCENT`.
const HIDDEN_LOSS: f64 = 0.01;
const COST_PER_PERCENT: Duration = Duration::from_millis(40);
pub(crate) const COST_OF_LOSING_HALF: Duration = COST_PER_PERCENT.saturating_mul(50);
/// Beyond this, waiting for a node costs claims more than doing without it.
const MAX_STEADY_LOSS: f64 = 0.15;

const PERIOD: Duration = Duration::from_millis(500);
const PERIODS_KEPT: usize = 14;
/// A quiet link carries so few packets that one or two losses would read as percents.
const MIN_LOSSES: u64 = 3;
const MIN_PACKETS: u64 = 100;

/// For how long frames wait at one end of a link, because that is full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Waits {
    pub claims: Duration,
    pub edits: Duration,
}

/// The default is a sound link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quality {
    lost_per_10_000: u16,
    added_millis: u16,
    claims_wait_steps: u16,
    edits_wait_steps: u16,
}

impl Quality {
    /// The share of its packets that it has lately lost.
    pub fn loss(self) -> f64 {
        f64::from(self.lost_per_10_000) / 1e4
    }

    /// By how much its round trip is longer than usual.
    pub fn added_delay(self) -> Duration {
        Duration::from_millis(self.added_millis.into())
    }

    pub fn waits(self) -> Waits {
        let wait = |steps: u16| Duration::from_millis(u64::from(steps) * WAIT_STEP_MILLIS as u64);
        Waits { claims: wait(self.claims_wait_steps), edits: wait(self.edits_wait_steps) }
    }

    /// What claims wait, if that is likely to last.
    pub(crate) fn backlog(self) -> Duration {
        if self.is_full() { self.waits().claims } else { Duration::ZERO }
    }

    /// Whether to tell the operator.
    pub fn is_bad(self) -> bool {
        self.needs_way_round() || self.is_full()
    }

    /// A way round a full link would only fill two others.
    pub(crate) fn needs_way_round(self) -> bool {
        self.is_lossy() || self.is_delayed() && !self.is_full()
    }

    /// The other end measures the same round trip itself.
    pub(crate) fn is_worth_telling(self) -> bool {
        self.is_delayed() || Self { added_millis: 0, ..self } != Self::default()
    }

    pub(crate) fn is_full(self) -> bool {
        self.waits().claims >= BAD_WAITS.claims || self.waits().edits >= BAD_WAITS.edits
    }

    pub(crate) fn is_lossy(self) -> bool {
        self.loss() >= BAD_LOSS
    }

    pub(crate) fn is_delayed(self) -> bool {
        self.added_delay() >= BAD_DELAY
    }

    pub(crate) fn is_steady(self) -> bool {
        self.loss() <= MAX_STEADY_LOSS
    }

    /// A detour pays if it adds less than this to the round trip.
    pub(crate) fn cost_of_loss(self) -> Duration {
        COST_PER_PERCENT.mul_f64((self.loss() - HIDDEN_LOSS).max(0.0) * 100.0)
    }

    pub(crate) fn worst(self, other: Self) -> Self {
        Self {
            lost_per_10_000: self.lost_per_10_000.max(other.lost_per_10_000),
            added_millis: self.added_millis.max(other.added_millis),
            claims_wait_steps: self.claims_wait_steps.max(other.claims_wait_steps),
            edits_wait_steps: self.edits_wait_steps.max(other.edits_wait_steps),
        }
    }
}

/// What is bad about it, such as `loses 2.5% of its packets`.
impl std::fmt::Display for Quality {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let loss = self.is_lossy().then(|| format!("loses {:.1}% of its packets", self.loss() * 100.0));
        let delay = self.is_delayed().then(|| format!("takes {} ms longer than usual", self.added_millis));
        let (edits, claims) = (self.waits().edits.as_secs_f64(), self.waits().claims.as_millis());
        let full = self
            .is_full()
            .then(|| format!("is full, with waits of {edits:.1} s for edits and {claims} ms for claims"));
        f.write_str(&Vec::from_iter(loss.into_iter().chain(delay).chain(full)).join(" and "))
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Packets {
    sent: u64,
    lost: u64,
}

/// Measures one link from one end.
#[derive(Debug, Default)]
pub(crate) struct Meter {
    /// Newest first.
    periods: [Packets; PERIODS_KEPT],
    period_ends: Duration,
    usual_round_trip: Option<Duration>,
    claims_wait: Duration,
    quality: Quality,
}

impl Meter {
    pub fn count(&mut self, sent: u64, lost: u64) {
        self.periods[0].sent += sent;
        self.periods[0].lost += lost;
    }

    pub fn note_waits(&mut self, waits: Waits) {
        let steps = |wait: Duration| u16::try_from(wait.as_millis() / WAIT_STEP_MILLIS).unwrap_or(u16::MAX);
        let is_crowded = waits.edits >= BAD_WAITS.edits;
        let lingering = self.claims_wait - self.claims_wait / WAIT_FALLS_BY_ONE_IN;
        self.claims_wait = if is_crowded { waits.claims.max(lingering) } else { waits.claims };
        (self.quality.claims_wait_steps, self.quality.edits_wait_steps) =
            (steps(self.claims_wait), steps(waits.edits));
    }

    pub fn note_round_trip(&mut self, round_trip: Duration) {
        let usual = self.usual_round_trip.map_or(round_trip, |usual| usual.min(round_trip));
        self.usual_round_trip = Some(usual);
        self.quality.added_millis = u16::try_from((round_trip - usual).as_millis()).unwrap_or(u16::MAX);
    }

    /// The next round trip counts as the usual one.
    pub fn accept_delay(&mut self) {
        self.usual_round_trip = None;
    }

    pub fn advance(&mut self, now: Duration) {
        if now >= self.period_ends {
            self.period_ends = now + PERIOD;
            self.quality.lost_per_10_000 = self.lost_per_10_000();
            self.periods.rotate_right(1);
            self.periods[0] = Packets::default();
        }
    }

    pub fn quality(&self) -> Quality {
        self.quality
    }

    fn lost_per_10_000(&self) -> u16 {
        let sum = |periods: &[Packets]| Packets {
            sent: periods.iter().map(|it| it.sent).sum(),
            lost: periods.iter().map(|it| it.lost).sum(),
        };
        let Packets { mut sent, mut lost } = sum(&self.periods);
        // All that a cut has swallowed is found lost as it heals, which says nothing about the link from then on.
        let worst = self.periods.windows(2).map(sum).max_by_key(|it| it.lost).unwrap_or_default();
        if worst.lost > 2 * (lost - worst.lost) {
            (sent, lost) = (sent - worst.sent, lost - worst.lost);
        }
        let counted =
            if lost < MIN_LOSSES { 0 } else { (lost * 10_000 / sent.max(lost).max(MIN_PACKETS)) as u16 };
        // A link that frames avoid carries only heartbeats, so its count wobbles. Only a steep fall is believed at once.
        let before = self.quality.lost_per_10_000;
        if (before / 5..before).contains(&counted) {
            before - (before - counted).div_ceil(16)
        } else {
            counted
        }
    }
}

#[test]
fn the_wait_of_claims_falls_slowly_while_the_link_stays_full() {
    let mut meter = Meter::default();
    let mut backlog_after = |claims, edits| {
        meter
            .note_waits(Waits { claims: Duration::from_millis(claims), edits: Duration::from_millis(edits) });
        meter.quality().backlog().as_millis()
    };
    assert_eq!([backlog_after(800, 2000), backlog_after(0, 2000), backlog_after(900, 2000)], [800, 750, 900]);
    assert!((0..60).any(|_| backlog_after(0, 2000) == 0));
    assert_eq!([backlog_after(800, 2000), backlog_after(0, 0)], [800, 0]);
}
