//! The time, by a vote of the regions.
//!
//! Every clock is kept as an offset from this node's uptime. So a jump of the local clock moves only its own
//! vote, and the vote of a region that is out of reach keeps ticking. Every conclusion needs a majority of
//! *all* regions, not of those heard from: two wrong clocks among three known must not win.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Clock;
use crate::heartbeat::{LONGEST_INTERVAL, micros};
use crate::link::CLOCK_ERROR;

/// The local clock is believed while it is this close to the vote.
const TOLERANCE_MICROS: i64 = 250_000;
/// After so long without a tick it may be the uptime that has leapt, and with it every vote. The mesh then drops them.
pub(crate) const LEAP: Duration = Duration::from_secs(2);
/// A copy of the rule can be read before that tick. Every round counts the votes, so an older rule is about to be dropped.
const RULE_LIFE: Duration = LEAP.saturating_add(LONGEST_INTERVAL);

/// A region's number, from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Region(pub u8);

/// What this machine's two clocks say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Never goes back.
    pub uptime: Duration,
    /// Unix microseconds. May be wrong, and may jump.
    pub system_micros: u64,
}

/// Some node's clock, less this node's uptime, in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Offset {
    likely: i64,
    /// As if the reading had arrived in no time.
    at_least: i64,
}

impl Offset {
    pub fn of(system_micros: u64, arrived: Duration, travelled: Duration) -> Self {
        let at_least = signed(system_micros) - signed(micros(arrived));
        Self { likely: at_least + signed(micros(travelled)), at_least }
    }
}

/// The outcome of the vote. It stays good until well after the next one, so threads can keep a copy and read it cheaply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockRule(Option<Bounds>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Bounds {
    /// A majority is at or after `earliest`, and a majority at or before `latest`. With every region known,
    /// both are the median.
    earliest: i64,
    latest: i64,
    /// As `latest`, but the votes of regions that are not heard now cannot hold it back. Their clocks may have been put right.
    unpassed: i64,
    passed: i64,
    passed_everywhere: Option<i64>,
    /// A slow link may be slow one way only, which makes a right clock look wrong by half its round trip.
    tolerance: i64,
    /// This machine's clocks at the vote.
    counted_at: Now,
}

impl Bounds {
    /// If both of the machine's clocks have counted the time since the vote, then the mesh is only late.
    fn may_have_leapt(&self, now: Now) -> bool {
        let by_uptime = now.uptime.saturating_sub(self.counted_at.uptime);
        let by_system = now.system_micros.saturating_sub(self.counted_at.system_micros);
        by_uptime > RULE_LIFE && micros(by_uptime).abs_diff(by_system) > micros(LEAP)
    }
}

impl ClockRule {
    pub fn read(&self, now: Now) -> Clock {
        let Now { uptime, system_micros } = now;
        let Some(bounds) = self.0.filter(|it| !it.may_have_leapt(now)) else {
            return Clock { uptime, system_micros, wall_micros: system_micros, ..Clock::default() };
        };
        let at = |offset: i64| u64::try_from(offset + signed(micros(now.uptime))).unwrap_or(0);
        let own = Offset::of(now.system_micros, now.uptime, Duration::ZERO).likely;
        let voted = own.max(bounds.earliest).min(bounds.latest);
        let wall = if (own - voted).abs() > bounds.tolerance { voted } else { own };
        Clock {
            uptime,
            system_micros,
            wall_micros: at(wall),
            passed_micros: at(bounds.passed),
            unpassed_micros: at(bounds.unpassed),
            latest_micros: at(bounds.latest),
            // A machine that was suspended reads the rule before the next vote. Its own clock may be corrected by then.
            passed_everywhere_micros: bounds.passed_everywhere.map_or(0, |passed| at(passed.min(own))),
        }
    }
}

#[derive(Debug)]
pub(crate) struct Clocks {
    votes: Vec<Option<Offset>>,
    rule: ClockRule,
}

impl Clocks {
    pub fn new(regions: usize) -> Self {
        Self { votes: vec![None; regions], rule: ClockRule::default() }
    }

    pub fn rule(&self) -> ClockRule {
        self.rule
    }

    /// Takes the clocks of the nodes in reach. A region votes by the median of its nodes, or else as before.
    pub fn count(&mut self, counted_at: Now, mut readings: Vec<(Region, Offset)>) {
        readings.sort_unstable();
        let mut heard = Vec::new();
        for nodes in readings.chunk_by(|one, next| one.0 == next.0) {
            let (region, median) = nodes[(nodes.len() - 1) / 2];
            if let Some(vote) = self.votes.get_mut(usize::from(region.0)) {
                *vote = Some(median);
                heard.push(median.likely);
            }
        }
        let majority = self.votes.len() / 2 + 1;
        let mut known: Vec<Offset> = self.votes.iter().flatten().copied().collect();
        let Some(spare) = known.len().checked_sub(majority) else { return };
        known.sort_unstable();
        let (earliest, latest) = (known[spare].likely, known[majority - 1].likely);
        known.sort_unstable_by_key(|vote| vote.at_least);
        let passed = match (known[spare].at_least, self.rule.0) {
            // Noise must not bring back what has expired. Only a majority setting its clocks back can.
            // But a small leap of the uptime looks like noise too, and must not keep the time ahead for good.
            (new, Some(old)) if (0..=TOLERANCE_MICROS).contains(&(old.passed - new)) => {
                old.passed.min(earliest + signed(micros(CLOCK_ERROR)))
            }
            (new, _) => new,
        };
        let doubts = known.iter().map(|vote| vote.likely - vote.at_least + signed(micros(CLOCK_ERROR)));
        let tolerance = doubts.fold(TOLERANCE_MICROS, i64::max);
        let passed_everywhere = (known.len() == self.votes.len()).then(|| known[0].at_least);
        heard.sort_unstable();
        let unpassed = heard.into_iter().take(majority).fold(latest, i64::max);
        self.rule = ClockRule(Some(Bounds {
            earliest,
            latest,
            unpassed,
            passed,
            passed_everywhere,
            tolerance,
            counted_at,
        }));
    }
}

/// Leaves room for a few sums, whatever a peer claims that the time is.
fn signed(micros: u64) -> i64 {
    micros.min(1 << 60) as i64
}

#[test]
fn a_right_clock_is_left_alone_when_its_links_are_slow_one_way() {
    let now = Now { uptime: Duration::from_secs(9), system_micros: 1 << 50 };
    let own = Offset::of(now.system_micros, now.uptime, Duration::ZERO);
    // Readings come at once, but half of a round trip of 800 ms is added to them.
    let peer = Offset::of(now.system_micros, now.uptime, Duration::from_millis(400));
    let mut clocks = Clocks::new(3);
    clocks.count(now, vec![(Region(0), own), (Region(1), peer), (Region(2), peer)]);
    assert_eq!(clocks.rule().read(now).wall_micros, now.system_micros);
}

#[test]
fn an_old_vote_does_not_speak_for_a_local_clock_that_has_been_set_back_since() {
    let then = Now { uptime: Duration::from_secs(9), system_micros: 1 << 50 };
    let mut clocks = Clocks::new(1);
    clocks.count(then, vec![(Region(0), Offset::of(then.system_micros, then.uptime, Duration::ZERO))]);
    let now = Now { system_micros: 1 << 49, ..then };
    assert_eq!(clocks.rule().read(now).passed_everywhere_micros, now.system_micros);
}

#[test]
fn a_small_leap_of_the_uptime_does_not_stay_in_the_time_that_has_passed() {
    let mut clocks = Clocks::new(1);
    for leap in [0, 248] {
        let now = Now { uptime: Duration::from_millis(9000 + leap), system_micros: 1 << 50 };
        clocks.count(now, vec![(Region(0), Offset::of(now.system_micros, now.uptime, Duration::ZERO))]);
        assert!(clocks.rule().read(now).passed_micros <= now.system_micros + micros(CLOCK_ERROR));
    }
}

#[test]
fn the_votes_do_not_leap_with_the_uptime_before_they_are_counted_again() {
    let then = Now { uptime: Duration::from_secs(9), system_micros: 1 << 50 };
    let mut clocks = Clocks::new(1);
    clocks.count(then, vec![(Region(0), Offset::of(then.system_micros, then.uptime, Duration::ZERO))]);
    let read = |later| clocks.rule().read(Now { uptime: then.uptime + later, ..then });
    assert_eq!(read(LEAP).passed_micros, then.system_micros + micros(LEAP));
    let leapt = read(Duration::from_secs(60));
    assert_eq!((leapt.passed_micros, leapt.wall_micros), (0, then.system_micros));
}

#[test]
fn the_votes_outlast_a_late_tick_if_both_clocks_have_counted_the_time() {
    let then = Now { uptime: Duration::from_secs(9), system_micros: 1 << 50 };
    let mut clocks = Clocks::new(1);
    clocks.count(then, vec![(Region(0), Offset::of(then.system_micros, then.uptime, Duration::ZERO))]);
    let late = 2 * RULE_LIFE;
    let now = Now { uptime: then.uptime + late, system_micros: then.system_micros + micros(late) };
    assert_eq!(clocks.rule().read(now).passed_micros, now.system_micros);
}
