//! The controller on a model of one link, in steps of a millisecond.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use super::*;

const BYTES: usize = PACKET as usize;
/// The packets that a peer reads in a millisecond, once it runs again.
const READS: f64 = 100.;

/// Rates are in packets a millisecond, and times in milliseconds.
#[derive(Clone, Copy)]
struct Link {
    demand: f64,
    capacity: f64,
    round_trip: f64,
    max_queue: f64,
    loses_one_in: u64,
    /// Each way.
    jitter: f64,
    /// The longest that the machines at its ends do not run at a time. They then run for a millisecond.
    stall: u64,
    /// The peer's own traffic fills a queue on the way back, to this length every three seconds.
    queue_back: f64,
    own_pauses: Rhythm,
    peers_pauses: Rhythm,
    /// How many packets wait in the socket of a paused peer. Further ones are lost.
    socket: u64,
}

/// A machine is paused for the first so many milliseconds of every so many.
#[derive(Clone, Copy, Debug)]
struct Rhythm(u64, u64);

const NEVER: Rhythm = Rhythm(0, 1);

impl Rhythm {
    fn next_run(self, at: f64) -> f64 {
        at.max(at - at % self.1 as f64 + self.0 as f64)
    }
}

const WIDE: Link = Link {
    demand: 2.,
    capacity: 100.,
    round_trip: 150.,
    max_queue: 100.,
    loses_one_in: u64::MAX,
    jitter: 0.,
    stall: 0,
    queue_back: 0.,
    own_pauses: NEVER,
    peers_pauses: NEVER,
    socket: u64::MAX,
};

struct Model {
    congestion: Congestion,
    start: Instant,
    now: u64,
    waiting: f64,
    sent: u64,
    link_free_at: f64,
    stalled_until: u64,
    /// How many packets have come since the peer last ran, and when it will have read them.
    unread: (u64, f64),
    /// When the other end last acknowledged.
    acked_at: f64,
    /// When each packet's fate is known, when it was sent, whether it arrived, and what its acknowledgement queued.
    in_flight: VecDeque<(f64, Instant, bool, f64)>,
}

#[derive(Debug, Default)]
struct Seen {
    rate: f64,
    mean_queue: f64,
    max_queue: f64,
    /// The longest that demand waited for room.
    max_wait: f64,
    /// The link has counted as full, or as having a deep queue.
    was_full: bool,
}

impl Model {
    /// After five seconds on `link`.
    fn on(link: Link) -> Self {
        let start = Instant::now();
        let congestion = Congestion::new(start, Duration::from_secs_f64(link.round_trip / 1e3));
        let mut model = Self {
            congestion,
            start,
            now: 0,
            waiting: 0.,
            sent: 0,
            link_free_at: 0.,
            stalled_until: 0,
            unread: (0, 0.),
            acked_at: 0.,
            in_flight: VecDeque::new(),
        };
        model.run(link, 5);
        model
    }

    fn run(&mut self, link: Link, seconds: u64) -> Seen {
        let (mut seen, steps) = (Seen::default(), seconds * 1000);
        for _ in 0..steps {
            self.now += 1;
            let (now, instant) = (self.now as f64, self.start + Duration::from_millis(self.now));
            self.waiting += link.demand;
            if self.now < self.stalled_until || link.own_pauses.next_run(now) > now {
                continue;
            }
            let stall = |end: u8| FixedState::default().hash_one((now as u64, end)) % (link.stall + 1);
            self.stalled_until = self.now + stall(0);
            while let Some(&(_, sent, arrived, back)) = self.in_flight.front().filter(|(due, ..)| *due <= now)
            {
                self.in_flight.pop_front();
                let fate = if arrived {
                    Fate::Acked { sent, bytes: BYTES }
                } else {
                    Fate::Lost { sent, bytes: BYTES }
                };
                self.congestion.note_way_back(back / 1e3);
                self.congestion.note(instant, fate);
                self.congestion.note(instant, Fate::InFlight(self.in_flight.len() * BYTES));
                self.congestion.note_arrival(instant);
                seen.was_full |= self.congestion.is_full() || !self.congestion.deep_queue().is_zero();
                seen.rate += f64::from(arrived) / steps as f64;
            }
            while self.waiting >= 1. && self.congestion.room(instant) > 0 {
                self.congestion.note_sent(instant, BYTES);
                (self.waiting, self.sent) = (self.waiting - 1., self.sent + 1);
                let fits = self.link_free_at - now < link.max_queue;
                self.link_free_at = self.link_free_at.max(now) + f64::from(fits) / link.capacity;
                let reaches_peer = self.link_free_at + link.round_trip / 2.;
                let unread_for = self.wait_in_socket(link, reaches_peer);
                let arrives =
                    fits && !self.sent.is_multiple_of(link.loses_one_in) && self.unread.0 <= link.socket;
                let jitter = |way: u8| {
                    link.jitter * (FixedState::default().hash_one((self.sent, way)) % 1000) as f64 / 1000.
                };
                self.acked_at =
                    self.acked_at.max(self.link_free_at + unread_for + (stall(1) + stall(2)) as f64);
                let back = link.queue_back * (now / 3000.).fract();
                let due = self.acked_at + link.round_trip + back + jitter(0) + jitter(1);
                let at = self.in_flight.partition_point(|(other, ..)| *other <= due);
                self.in_flight.insert(at, (due, instant, arrives, back));
            }
            seen.mean_queue += (self.link_free_at - now).max(0.) / steps as f64;
            seen.max_queue = seen.max_queue.max(self.link_free_at - now);
            seen.max_wait = seen.max_wait.max(self.waiting / link.demand);
        }
        seen
    }

    /// For how long a packet that reaches the peer `at` this time waits to be read.
    fn wait_in_socket(&mut self, link: Link, at: f64) -> f64 {
        let (count, read_by) = self.unread;
        let read = link.peers_pauses.next_run(at.max(read_by));
        let count = if read > at { count + 1 } else { 0 };
        self.unread = (count, read + if (1..=link.socket).contains(&count) { 1. / READS } else { 0. });
        read - at
    }
}

#[test]
fn scattered_loss_holds_nothing_back() {
    let seen = Model::on(WIDE).run(Link { loses_one_in: 20, ..WIDE }, 30);
    assert!(seen.max_wait < 2., "{seen:?}");
}

#[test]
fn jitter_is_not_taken_for_a_queue() {
    for (demand, round_trip) in [(0.15, 60.), (0.15, 150.), (0.6, 60.), (2., 60.), (2., 150.)] {
        let calm = Link { demand, round_trip, ..WIDE };
        let (mut model, uneven) = (Model::on(calm), Link { jitter: 10., ..calm });
        model.run(uneven, 1);
        let seen = model.run(uneven, 60);
        assert!(seen.max_wait < 10., "{demand} {round_trip} {seen:?}");
    }
}

#[test]
fn busy_machines_are_not_taken_for_a_queue() {
    for (stall, round_trip) in [(10, 60.), (20, 60.), (30, 60.), (20, 150.), (40, 150.)] {
        let calm = Link { round_trip, ..WIDE };
        let (mut model, busy) = (Model::on(calm), Link { stall, ..calm });
        let (at_first, later) = (model.run(busy, 10), model.run(busy, 60));
        assert!(
            at_first.max_wait < 500. && later.max_wait < 200.,
            "{stall} {round_trip} {at_first:?} {later:?}"
        );
    }
}

#[test]
fn busy_machines_still_yield_to_a_queue() {
    let busy = Link { stall: 20, max_queue: 5000., ..WIDE };
    let (mut model, capped) = (Model::on(busy), Link { capacity: 1.2, ..busy });
    model.run(capped, 5);
    let seen = model.run(capped, 60);
    assert!(seen.rate > 0.85 * capped.capacity && seen.mean_queue < 60., "{seen:?}");
}

#[test]
fn busy_machines_use_the_link_again_once_a_cap_lifts() {
    for (stall, round_trip) in [(10, 60.), (20, 60.), (30, 60.), (20, 150.), (40, 150.)] {
        let busy = Link { stall, round_trip, max_queue: 5000., ..WIDE };
        let mut model = Model::on(Link { stall: 0, ..busy });
        model.run(Link { capacity: 1.2, ..busy }, 10);
        model.run(busy, 15);
        let seen = model.run(busy, 30);
        assert!(seen.max_wait < 200., "{stall} {round_trip} {seen:?}");
    }
}

#[test]
fn a_queue_on_the_way_back_holds_nothing_back() {
    for round_trip in [60., 150.] {
        let calm = Link { round_trip, ..WIDE };
        let seen = Model::on(calm).run(Link { queue_back: 40., ..calm }, 60);
        assert!(seen.max_wait < 20., "{round_trip} {seen:?}");
    }
}

#[test]
fn a_link_so_narrow_that_one_packet_looks_like_a_queue_is_still_filled() {
    let wide = Link { demand: 0.2, round_trip: 150., ..WIDE };
    let (mut model, narrow) = (Model::on(wide), Link { capacity: 0.1, ..wide });
    let seen = model.run(narrow, 20);
    assert!(seen.rate > 0.85 * narrow.capacity && seen.mean_queue < 30., "{seen:?}");
}

#[test]
fn a_longer_route_is_not_taken_for_a_queue() {
    let (mut model, longer) = (Model::on(WIDE), Link { round_trip: 190., ..WIDE });
    let (at_first, later) = (model.run(longer, 2), model.run(longer, 30));
    assert!(at_first.max_wait < 150. && later.max_wait < 2., "{at_first:?} {later:?}");
}

#[test]
fn a_capped_link_is_kept_nearly_full_with_a_short_queue_and_is_used_again_once_the_cap_lifts() {
    for (round_trip, max_queue) in [(150., 25.), (150., 100.), (60., 100.), (150., 5000.), (1., 100.)] {
        let wide = Link { round_trip, max_queue, ..WIDE };
        let (mut model, capped) = (Model::on(wide), Link { capacity: 1.2, ..wide });
        model.run(capped, 5);
        let seen = model.run(capped, 60);
        assert!(
            seen.rate > 0.85 * capped.capacity && seen.mean_queue < 8.,
            "{round_trip} {max_queue} {seen:?}"
        );
        model.run(wide, 10);
        assert!(model.waiting < 1., "{round_trip} {max_queue}: {} wait", model.waiting);
    }
}

#[test]
fn a_queue_that_another_flow_keeps_does_not_take_the_whole_link() {
    let (mut model, mut rate) = (Model::on(WIDE), 0.);
    for second in 0..30 {
        let queue = 6. + 5. * f64::from(second % 10 + second.min(2));
        rate += model.run(Link { round_trip: WIDE.round_trip + queue, ..WIDE }, 1).rate / 30.;
    }
    assert!(rate > WIDE.demand / 2., "{rate}");
}

#[test]
fn a_sudden_cap_at_a_quarter_is_known_within_a_second_and_builds_no_queue_of_several() {
    for round_trip in [60., 150.] {
        let wide = Link { demand: 0.16, round_trip, max_queue: 60_000., ..WIDE };
        let (mut model, capped) = (Model::on(Link { demand: 10., ..wide }), Link { capacity: 0.04, ..wide });
        model.run(wide, 3);
        let at_first = model.run(capped, 1);
        assert!(model.congestion.deep_queue() > Duration::from_millis(600));
        let later = model.run(capped, 30);
        assert!(at_first.max_queue.max(later.max_queue) < 1500., "{round_trip} {at_first:?} {later:?}");
        assert!(later.rate > 0.85 * capped.capacity, "{round_trip} {later:?}");
    }
}

#[test]
fn a_much_longer_route_is_soon_used_fully_again() {
    let (mut model, longer) = (Model::on(WIDE), Link { round_trip: 900., ..WIDE });
    model.run(longer, 60);
    let seen = model.run(longer, 10);
    assert!(seen.max_wait < 20. && model.congestion.deep_queue().is_zero(), "{seen:?}");
}

#[test]
fn a_much_longer_route_does_not_pass_for_a_deep_queue() {
    for round_trip in [300., 500., 800.] {
        let short = Link { demand: 0.1, round_trip: 20., ..WIDE };
        let (mut model, longer) = (Model::on(short), Link { round_trip, ..short });
        model.run(longer, 1);
        for second in 2..20 {
            model.run(longer, 1);
            assert!(model.congestion.deep_queue().is_zero(), "{round_trip} after {second} s");
        }
    }
}

#[test]
fn a_much_longer_route_holds_edits_back_for_a_few_round_trips_at_most() {
    let mut late = Vec::new();
    for (demand, before, stall) in
        [(0.03, 20., 0), (0.1, 20., 0), (0.1, 20., 5), (0.1, 150., 20), (2., 60., 5)]
    {
        for added in [300., 500., 800.] {
            let short = Link { demand, round_trip: before, stall, ..WIDE };
            let (mut model, longer) = (Model::on(short), Link { round_trip: before + added, ..short });
            let (at_first, later) = (model.run(longer, 12), model.run(longer, 40));
            if at_first.max_wait > 8. * longer.round_trip || later.max_wait > longer.round_trip {
                late.push((demand, before, stall, added, at_first.max_wait, later.max_wait));
            }
        }
    }
    assert!(late.is_empty(), "{late:?}");
}

#[test]
fn a_sudden_cap_between_busy_machines_never_passes_for_a_route_that_takes_all_that_waits() {
    let mut deep = Vec::new();
    for (round_trip, stall) in [(60., 20), (60., 60), (80., 100), (150., 40), (150., 150)] {
        let wide = Link { demand: 0.16, round_trip, max_queue: 60_000., ..WIDE };
        for calm_seconds in 3..40 {
            let mut model = Model::on(Link { demand: 10., ..wide });
            model.run(wide, calm_seconds);
            let seen = model.run(Link { capacity: 0.04, stall, ..wide }, 15);
            deep.extend((seen.max_queue > 2500.).then_some((
                round_trip,
                stall,
                calm_seconds,
                seen.max_queue,
            )));
        }
    }
    assert!(deep.is_empty(), "{deep:?}");
}

/// Short and long, rare and frequent, and down to a tenth of the time for running.
fn rhythms() -> impl Iterator<Item = Rhythm> {
    let with_runs =
        |pause| [pause / 9, pause / 2, 2 * pause, 850, 5000].map(|run| Rhythm(pause, pause + run));
    [9, 15, 20, 27, 35, 50, 100, 200, 300, 450, 1000, 3000].into_iter().flat_map(with_runs)
}

/// Of this end, of the peer, and of both out of step.
fn pausing(link: Link, one: Rhythm) -> [Link; 3] {
    [(one, NEVER), (NEVER, one), (one, Rhythm(one.0, one.1 * 19 / 13))]
        .map(|(own_pauses, peers_pauses)| Link { own_pauses, peers_pauses, ..link })
}

fn assert_none(failures: &[(Link, Seen)]) {
    let describe = |(link, seen): &(Link, Seen)| {
        let Link { demand, round_trip, own_pauses, peers_pauses, .. } = link;
        format!("{demand} {round_trip} {own_pauses:?} {peers_pauses:?} {seen:.2?}")
    };
    let failures: Vec<_> = failures.iter().map(describe).collect();
    assert!(failures.is_empty(), "{} fail: {failures:#?}", failures.len());
}

#[test]
fn pauses_of_any_length_and_rhythm_hold_nothing_back_for_much_longer_than_they_last() {
    let mut late = Vec::new();
    for (demand, round_trip) in [(0.1, 60.), (0.5, 1.), (0.5, 150.), (2., 60.), (2., 150.)] {
        let calm = Link { demand, round_trip, ..WIDE };
        for link in rhythms().flat_map(|rhythm| pausing(calm, rhythm)) {
            let mut model = Model::on(calm);
            model.run(link, 20);
            let (seen, paused) = (model.run(link, 20), (link.own_pauses.0 + link.peers_pauses.0) as f64);
            late.extend((seen.max_wait > 2. * (paused + round_trip) + 20.).then_some((link, seen)));
        }
    }
    assert_none(&late);
}

#[test]
fn a_link_never_counts_as_full_for_a_long_pause_even_if_the_peers_socket_overflows() {
    let mut full = Vec::new();
    for (demand, round_trip, socket) in
        [(0.1, 60., u64::MAX), (0.5, 1., 150), (2., 60., 150), (2., 150., u64::MAX)]
    {
        let calm = Link { demand, round_trip, socket, ..WIDE };
        let rhythms = [Rhythm(200, 400), Rhythm(300, 10_000), Rhythm(450, 1300), Rhythm(2000, 3000)];
        for link in rhythms.into_iter().flat_map(|rhythm| pausing(calm, rhythm)) {
            let seen = Model::on(calm).run(link, 40);
            full.extend(seen.was_full.then_some((link, seen)));
        }
    }
    assert_none(&full);
}

#[test]
fn nodes_that_pause_still_yield_to_a_cap_and_use_the_link_again_once_it_lifts() {
    assert_none(&wrong_under_a_cap(3.));
}

#[test]
fn known_issue_a_capped_link_queues_for_longer_than_its_nodes_pause() {
    assert!(!wrong_under_a_cap(0.).is_empty());
}

/// The mean queue may be as long as the pauses. On the one link of the known issue, it may be so many milliseconds longer.
fn wrong_under_a_cap(known_excess: f64) -> Vec<(Link, Seen)> {
    let mut wrong = Vec::new();
    for round_trip in [60., 150.] {
        let calm = Link { demand: 0.16, round_trip, max_queue: 60_000., ..WIDE };
        let rhythms = [Rhythm(50, 100), Rhythm(200, 400), Rhythm(450, 1300), Rhythm(1000, 3000)];
        for wide in rhythms.into_iter().flat_map(|rhythm| pausing(calm, rhythm)) {
            let (mut model, capped) = (Model::on(wide), Link { capacity: 0.04, ..wide });
            model.run(capped, 15);
            let seen = model.run(capped, 30);
            let paused = (wide.own_pauses.0 + wide.peers_pauses.0) as f64;
            let is_known = matches!((wide.own_pauses, wide.peers_pauses), (Rhythm(0, _), Rhythm(200, _)))
                && round_trip == 150.;
            // The least window makes a queue of 90 ms.
            let limit = paused + 100. + if is_known { known_excess } else { 0. };
            wrong.extend((seen.mean_queue > limit || !seen.was_full).then_some((capped, seen)));
            model.run(wide, 30);
            let seen = model.run(wide, 10);
            wrong.extend((seen.max_wait > 2. * (paused + round_trip)).then_some((wide, seen)));
        }
    }
    wrong
}

/// Only a cut of the window tells it from a queue. See journal/bugs/longer-route-closed-the-window.md.
#[test]
#[should_panic(expected = "edits are held back")]
fn known_issue_a_much_longer_route_holds_no_edit_back() {
    let short = Link { demand: 0.1, stall: 20, ..WIDE };
    let (mut model, longer) = (Model::on(short), Link { round_trip: 950., ..short });
    assert!(model.run(longer, 12).max_wait < longer.round_trip, "edits are held back");
}
