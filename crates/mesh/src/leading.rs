//! How well placed a node is to lead shards.
//!
//! Each node works out its own cost, from the round trips that its neighbours report, and tells them. So all go by the same
//! numbers, and no two hand a shard back and forth.

use std::time::Duration;

use crate::NodeId;

/// Round trips in milliseconds from one node to each region, as far as those are in reach.
pub(crate) type RoundTrips = Vec<Option<u16>>;

/// They seldom change. So they ride on the first few heartbeats after a change, and then now and again in case of loss.
pub(crate) fn are_round_trips_due(beats_since_change: u64, receiver: NodeId) -> bool {
    beats_since_change < 3 || (beats_since_change + u64::from(receiver.0)).is_multiple_of(16)
}

/// A node that has stalled twice within this time is likely to again, and for as long goes after all that have not.
const STALLS_REMEMBERED_FOR: Duration = Duration::from_secs(40);
const STALL_PENALTY_MILLIS: u16 = 1000;
const FULL_LINKS_PENALTY_MILLIS: u16 = 500;
/// More than the others together.
const RETURN_PENALTY_MILLIS: u16 = 2000;
/// A catch-up that begins within this time of an absence, or of the last one, is taken for part of the return.
const RETURN_GOES_ON_FOR: Duration = Duration::from_secs(5);
/// A shorter pause is made up for by what waits in the sockets.
const MIN_ABSENCE: Duration = Duration::from_secs(2);
const MIN_STALL: Duration = Duration::from_millis(150);
/// Reports that come closer together are of one stall.
const BETWEEN_STALLS: Duration = Duration::from_secs(1);
/// A shorter overload is over before the shards have been handed on.
const MIN_OVERLOAD: Duration = Duration::from_secs(8);

#[derive(Debug, Default)]
pub(crate) struct Stalls {
    last: Option<Duration>,
    /// The first and the last report of an overload. Clients that leave and return interrupt it.
    overload: Option<(Duration, Duration)>,
    penalised_until: Duration,
}

impl Stalls {
    pub fn note(&mut self, now: Duration, length: Duration) {
        if length >= MIN_STALL
            && let Some(last) = self.last.replace(now)
            && (BETWEEN_STALLS..STALLS_REMEMBERED_FOR).contains(&now.saturating_sub(last))
        {
            self.penalised_until = now + STALLS_REMEMBERED_FOR;
        }
    }

    /// Leading takes a good part of a node's CPU, so one that sheds its clients leaves that to those that do not.
    pub fn note_overload(&mut self, now: Duration) {
        let goes_on = self.overload.filter(|(_, last)| now < *last + STALLS_REMEMBERED_FOR);
        let began = goes_on.map_or(now, |(first, _)| first);
        self.overload = Some((began, now));
        if now >= began + MIN_OVERLOAD {
            self.penalised_until = now + STALLS_REMEMBERED_FOR;
        }
    }

    /// While a peer's backlog is merged every node is short of CPU, and the shards would go from each to the next.
    pub fn excuse_overload(&mut self) {
        self.overload = None;
    }

    pub fn penalty_millis(&self, now: Duration) -> u16 {
        if now < self.penalised_until { STALL_PENALTY_MILLIS } else { 0 }
    }
}

/// A node that has been away has the most to merge, so it is given no shard to lead until it has caught up.
///
/// Its peers catch up too, on what it took meanwhile. They keep their shards, or those would all go to the first to finish.
#[derive(Debug, Default)]
pub(crate) struct Absence {
    /// A catch-up until then is part of its return.
    returns_until: Duration,
    penalised_until: Duration,
}

impl Absence {
    /// No majority is in reach, as after a start.
    pub fn note(&mut self, now: Duration) {
        self.returns_until = now + RETURN_GOES_ON_FOR;
    }

    pub fn note_pause(&mut self, now: Duration, length: Duration) {
        if length >= MIN_ABSENCE {
            self.note(now);
        }
    }

    pub fn note_catching_up(&mut self, now: Duration) {
        if now < self.returns_until {
            self.note(now);
            self.penalised_until = now + RETURN_GOES_ON_FOR / 2;
        }
    }

    /// If most nodes were away, as at a cluster's start, none has more to merge than the others.
    pub fn end_if_shared(&mut self, returning_peers: usize, peers: usize) {
        if 2 * returning_peers >= peers {
            *self = Self::default();
        }
    }

    pub fn penalty_millis(&self, now: Duration) -> u16 {
        if now < self.penalised_until { RETURN_PENALTY_MILLIS } else { 0 }
    }
}

/// Whether a node with this cost of leading is catching up after an absence.
pub(crate) fn is_returning(cost: Duration) -> bool {
    cost >= Duration::from_millis(RETURN_PENALTY_MILLIS.into())
}

/// Of a shard's replicas with these costs of leading, those may lead whose cost is about this or less.
///
/// That is the best, unless some are shunned or away. One node that then took all shards would be the next to be overloaded, and
/// would pass them all on in its turn. So the best two share them, if there are more than two.
pub fn cost_to_match(costs: impl Iterator<Item = Duration>) -> Duration {
    let (mut best, mut second, mut worst, mut count) = (Duration::MAX, Duration::MAX, Duration::ZERO, 0);
    for cost in costs {
        (best, second, worst, count) =
            (best.min(cost), second.min(best.max(cost)), worst.max(cost), count + 1);
    }
    if count > 2 && worst >= Duration::from_millis(STALL_PENALTY_MILLIS.into()) { second } else { best }
}

/// The longest that a claim takes to commit with a leader in this region: from its coordinator to the leader, on to a
/// majority, and from those back to the coordinator. `rows` has one node's round trips for each region in reach.
pub(crate) fn commit_millis(leader: usize, rows: &[Option<&RoundTrips>]) -> Option<u16> {
    let round_trip = |a: usize, b: usize| rows[a]?.get(b).copied().flatten().map(u32::from);
    let for_coordinator = |coordinator| {
        let by_way_of = |follower| Some(round_trip(leader, follower)? + round_trip(follower, coordinator)?);
        let mut ways: Vec<_> = (0..rows.len()).filter_map(by_way_of).collect();
        ways.sort_unstable();
        Some((round_trip(leader, coordinator)? + ways.get(rows.len() / 2)?) / 2)
    };
    (0..rows.len()).filter_map(for_coordinator).max().map(|millis| u16::try_from(millis).unwrap_or(u16::MAX))
}

/// One narrow link is no reason to lead elsewhere, since it would be as narrow from there. Nor is a shorter wait at links that
/// are full too: it would grow there, and shards would be handed round for as long as the links stayed full.
#[derive(Debug, Default)]
pub(crate) struct FullLinks {
    is_penalised: bool,
}

impl FullLinks {
    /// The links between nodes that lead nothing clear first, and would fill again. So a penalty lasts until most are clear.
    pub fn penalty_millis(&mut self, are_full: impl Iterator<Item = bool>) -> u16 {
        let (full, all) = are_full.fold((0, 0), |(full, all), is_full| (full + u32::from(is_full), all + 1));
        self.is_penalised = 2 * full > all || self.is_penalised && full > 0 && 2 * full == all;
        if self.is_penalised { FULL_LINKS_PENALTY_MILLIS } else { 0 }
    }
}

/// Whether a cost of leading is so high that it is a penalty's, and no mere distance.
pub fn is_shunned(cost: Duration) -> bool {
    cost >= Duration::from_millis(FULL_LINKS_PENALTY_MILLIS.into())
}

#[test]
fn a_node_whose_links_were_full_stays_penalised_until_most_are_clear() {
    let mut links = FullLinks::default();
    let penalised = [4, 2, 1, 2].map(|full| links.penalty_millis((0..4).map(|link| link < full)) > 0);
    assert_eq!(penalised, [true, true, false, false]);
}

#[test]
fn overloaded_nodes_leave_no_one_node_all_the_shards() {
    let cost = |millis: &[u64]| cost_to_match(millis.iter().copied().map(Duration::from_millis)).as_millis();
    assert_eq!(cost(&[172, 157, 147, 160, 172]), 147);
    assert_eq!(cost(&[172, 157, 1147, 147, 172]), 157);
    assert_eq!(cost(&[1172, 1157, 1147, 1147, 172]), 1147);
    assert_eq!(cost(&[1147, 172]), 172);
}

#[test]
fn full_links_cost_a_leader_something_only_if_its_majority_needs_one() {
    let cost = |full| FullLinks::default().penalty_millis((0..4).map(|link| link < full));
    assert_eq!([2, 3, 4].map(cost), [0, FULL_LINKS_PENALTY_MILLIS, FULL_LINKS_PENALTY_MILLIS]);
}

#[test]
fn the_best_leaders_commit_within_the_longest_round_trip() {
    let regions = [
        [0, 60, 80, 120, 150],
        [60, 0, 70, 100, 140],
        [80, 70, 0, 90, 130],
        [120, 100, 90, 0, 75],
        [150, 140, 130, 75, 0],
    ];
    let regions = regions.map(|row| row.map(Some).to_vec());
    let rows = regions.each_ref().map(Some);
    assert_eq!(
        [0, 1, 2, 3, 4].map(|leader| commit_millis(leader, &rows).unwrap()),
        [172, 157, 147, 147, 172]
    );
}

#[test]
fn a_short_overload_costs_nothing_and_one_that_lasts_or_returns_does() {
    let (mut stalls, at) = (Stalls::default(), Duration::from_secs);
    let penalised = [10, 11, 17, 100, 120, 200].map(|second| {
        stalls.note_overload(at(second));
        stalls.penalty_millis(at(second)) > 0
    });
    assert_eq!(penalised, [false, false, false, false, true, false]);
}

#[test]
fn one_stall_costs_nothing_and_a_second_does_for_a_while() {
    let (mut stalls, at) = (Stalls::default(), Duration::from_secs);
    let mut stall = |second| (stalls.note(at(second), MIN_STALL), stalls.penalty_millis(at(second))).1;
    assert_eq!([stall(10), stall(10), stall(60), stall(70)], [0, 0, 0, STALL_PENALTY_MILLIS]);
    assert_eq!(stalls.penalty_millis(at(110)), 0);
}
