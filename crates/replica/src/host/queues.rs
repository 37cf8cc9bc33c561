//! How long things wait in the lanes to each peer.
//!
//! Heartbeats pass all that waits, so a peer looks near and well while seconds of frames queue for it.
//! Whoever then takes silence for loss, and asks again, keeps the queue full for ever. So a busy lane carries a
//! probe now and then, which comes back by the same lane. What it takes beyond the round trip is the queue.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use trellis_mesh::{Health, Lane, NodeId, Peers};

use super::probe_loss::ProbeLoss;

const PROBE_EVERY: Duration = Duration::from_millis(100);
/// A busy machine delays everything a little. Only a full link or a swamped peer delays it this much.
pub const JAMMED: Duration = Duration::from_millis(150);
/// A claim may take two round trips through the order lane, so behind a longer queue its client gives up first.
pub const BLOCKED: Duration = Duration::from_secs(2);
/// A hiccup at either end makes one probe late, or a few.
const LASTING: Duration = Duration::from_secs(1);
/// A lane that has gone quiet is not probed again, and its queue is soon gone.
const TRUSTED_FOR: Duration = Duration::from_millis(300);
/// A frame this small may hold nothing else, and probes must not keep each other going.
const ONLY_PROBES: usize = 48;

/// How long after the last poll to ask again whether an answer is lost, when it has been awaited for `waited`.
/// The longer that is, the likelier that it only queues, and polls would add to the queue.
pub fn poll_after(waited: Duration, round_trip: Duration) -> Duration {
    round_trip + (waited / 2).clamp(Duration::from_millis(200), Duration::from_secs(2))
}

#[derive(Default)]
pub struct Queues {
    gauges: BTreeMap<(NodeId, Lane), Gauge>,
    /// The peers whose order lane is too slow for any claim, or loses most frames, each with its delay.
    blocked: Vec<(NodeId, Duration)>,
    /// Those of them that a request, an election or a rejoin has waited for.
    to_go_round: Vec<NodeId>,
}

#[derive(Default)]
struct Gauge {
    bytes_since_probe: usize,
    /// It is to be probed, however little it has carried.
    is_doubted: bool,
    /// Something has waited for it while it was blocked, so ways round are tried until a probe comes back.
    needs_way_round: bool,
    last_probe: Duration,
    /// When the probes behind traffic were sent, from the oldest that may still come back to the newest.
    awaited: Option<RangeInclusive<Duration>>,
    /// How long the last one took that came back, and when that was.
    last_trip: (Duration, Duration),
    jammed_since: Option<Duration>,
    /// The peer has just come back, and nothing has gone there and back by this lane yet.
    is_untried: bool,
    /// Only the order lane's is counted.
    loss: ProbeLoss,
    round_trip: Duration,
}

impl Gauge {
    fn wait(&self, now: Duration, round_trip: Duration) -> Duration {
        // An untried lane waits for a connection, which says nothing about the room on the link.
        if self.is_untried { Duration::ZERO } else { self.delay(now, round_trip) }
    }

    fn delay(&self, now: Duration, round_trip: Duration) -> Duration {
        let (took, at) = self.last_trip;
        let known = if now < at + TRUSTED_FOR { took } else { Duration::ZERO };
        let so_far = self.awaited.as_ref().map_or(Duration::ZERO, |sent| now - *sent.start());
        known.max(so_far).saturating_sub(round_trip)
    }
}

impl Queues {
    pub fn note_frame(&mut self, node: NodeId, lane: Lane, bytes: usize) {
        self.gauges.entry((node, lane)).or_default().bytes_since_probe += bytes.saturating_sub(ONLY_PROBES);
    }

    /// Its heartbeats are heard some round trips before the lane has a connection again.
    pub fn note_return(&mut self, node: NodeId, lane: Lane) {
        self.gauges.insert((node, lane), Gauge { is_untried: true, ..Gauge::default() });
    }

    /// Has the order lane to this peer probed, though it may have had little traffic.
    pub fn doubt(&mut self, node: NodeId) {
        self.gauges.entry((node, Lane::Order)).or_default().is_doubted = true;
        self.go_round_if_blocked(node);
    }

    /// Something waits for the order lane to this peer.
    pub fn go_round_if_blocked(&mut self, node: NodeId) {
        if self.blocked.iter().any(|(blocked, _)| *blocked == node)
            && let Some(gauge) = self.gauges.get_mut(&(node, Lane::Order))
            && !std::mem::replace(&mut gauge.needs_way_round, true)
        {
            self.to_go_round.push(node);
        }
    }

    /// A full link alone is no reason to go round, which would only fill two others.
    pub fn take_to_go_round(&mut self) -> impl Iterator<Item = NodeId> {
        self.to_go_round.drain(..)
    }

    /// The lanes to probe now: those that have carried `enough` bytes, or whose probe may be lost.
    pub fn due(&mut self, now: Duration, peers: &Peers, enough: usize) -> Vec<(NodeId, Lane)> {
        let mut due = Vec::new();
        self.blocked.clear();
        self.gauges.retain(|&(node, lane), gauge| {
            let link = peers.link(node);
            if link.health == Health::Down {
                return false;
            }
            let is_jammed = gauge.wait(now, link.round_trip) > JAMMED;
            gauge.jammed_since = is_jammed.then(|| gauge.jammed_since.unwrap_or(now));
            let delay = gauge.delay(now, link.round_trip);
            // A full link is cured by refusing claims. Elections and ways round would add to it.
            let delay = delay.saturating_sub((2 * peers.backlog(node)).min(2 * BLOCKED));
            let delay = gauge.loss.lossy_since().map_or(delay, |since| delay.max(BLOCKED + (now - since)));
            if lane == Lane::Order && delay > BLOCKED {
                self.blocked.push((node, delay));
            } else {
                gauge.needs_way_round = false;
            }
            let is_busy = gauge.bytes_since_probe >= enough || gauge.is_untried || gauge.is_doubted;
            // No request waits for the bulk lane's figure, and on a narrow link probes would take the pages' room.
            let pause = match lane {
                Lane::Bulk => (gauge.wait(now, link.round_trip) / 2).clamp(PROBE_EVERY, LASTING),
                Lane::Order | Lane::Live => PROBE_EVERY,
            };
            let is_suspect = is_jammed && gauge.awaited.is_some() || gauge.loss.is_counting();
            if (is_busy || is_suspect) && now >= gauge.last_probe + pause {
                if is_busy {
                    let oldest = gauge.awaited.take().map_or(now, |sent| *sent.start());
                    (gauge.bytes_since_probe, gauge.awaited) = (0, Some(oldest..=now));
                    gauge.is_doubted = false;
                }
                (gauge.last_probe, gauge.round_trip) = (now, link.round_trip);
                if lane == Lane::Order {
                    gauge.loss.note_sent(now);
                }
                due.push((node, lane));
                self.to_go_round.extend(gauge.needs_way_round.then_some(node));
            }
            true
        });
        due
    }

    pub fn came_back(&mut self, node: NodeId, lane: Lane, sent: Duration, now: Duration) {
        let Some(gauge) = self.gauges.get_mut(&(node, lane)) else { return };
        gauge.loss.note_return(sent, now.saturating_sub(sent) > gauge.round_trip + JAMMED, now);
        // Otherwise it was overtaken, or is from before a restart.
        let Some(awaited) = gauge.awaited.take_if(|it| (*it.start()..=gauge.last_probe).contains(&sent))
        else {
            return;
        };
        let newest = *awaited.end();
        if std::mem::take(&mut gauge.is_untried) {
            return;
        }
        gauge.last_trip = (now - sent, now);
        // The next one left no sooner than this.
        gauge.awaited = (sent < newest).then(|| newest.min(sent + PROBE_EVERY)..=newest);
    }

    /// Whether some lane has yet to be seen clear, so that the host must not doze.
    pub fn is_watching(&self) -> bool {
        self.gauges.values().any(|gauge| {
            gauge.awaited.is_some()
                || gauge.jammed_since.is_some()
                || gauge.is_untried
                || gauge.loss.is_counting()
        })
    }

    /// There and back, beyond the round trip.
    pub fn wait(&self, node: NodeId, lane: Lane, now: Duration, peers: &Peers) -> Duration {
        let gauge = self.gauges.get(&(node, lane));
        gauge.map_or(Duration::ZERO, |gauge| gauge.wait(now, peers.link(node).round_trip))
    }

    pub fn blocked(&self) -> &[(NodeId, Duration)] {
        &self.blocked
    }

    pub fn is_untried(&self, node: NodeId, lane: Lane) -> bool {
        self.gauges.get(&(node, lane)).is_some_and(|gauge| gauge.is_untried)
    }

    pub fn stays_jammed(&self, node: NodeId, lane: Lane, now: Duration) -> bool {
        self.gauges
            .get(&(node, lane))
            .and_then(|gauge| gauge.jammed_since)
            .is_some_and(|at| now > at + LASTING)
    }
}

#[cfg(test)]
mod tests {
    use trellis_mesh::Link;

    use super::*;

    const PEER: NodeId = NodeId(1);
    const ROUND_TRIP: Duration = Duration::from_millis(100);

    /// Ten seconds in which the lane is busy for the first five. Returns, for each second, whether it stayed
    /// jammed and how many probes were sent. `trip` says how long one takes, by the second in which it leaves.
    fn watch(trip: impl Fn(u64) -> Option<Duration>) -> Vec<(bool, usize)> {
        let (mut queues, mut peers, mut on_their_way) = (Queues::default(), Peers::default(), Vec::new());
        peers.set(PEER, Link { health: Health::Well, round_trip: ROUND_TRIP });
        let second = |second: u64| {
            let (mut now, mut probes) = (Duration::from_secs(second), 0);
            for _ in 0..40 {
                now += Duration::from_millis(25);
                queues.note_frame(PEER, Lane::Order, if second < 5 { 1000 } else { ONLY_PROBES });
                for (sent, _) in on_their_way.extract_if(.., |(_, back)| *back <= now) {
                    queues.came_back(PEER, Lane::Order, sent, now);
                }
                for _ in queues.due(now, &peers, 500) {
                    on_their_way.extend(trip(second).map(|trip| (now, now + trip)));
                    probes += 1;
                }
            }
            (queues.stays_jammed(PEER, Lane::Order, now), probes)
        };
        (0..10).map(second).collect()
    }

    #[test]
    fn a_clear_lane_is_never_jammed_and_is_left_alone_when_quiet() {
        let seconds = watch(|_| Some(ROUND_TRIP));
        assert!(seconds.iter().all(|(jammed, _)| !jammed));
        assert_eq!((seconds[2].1, seconds[6].1), (10, 0));
    }

    #[test]
    fn a_slow_lane_is_jammed_only_while_it_has_traffic() {
        let seconds = watch(|_| Some(Duration::from_millis(900)));
        assert_eq!((seconds[3].0, seconds[8]), (true, (false, 0)));
    }

    #[test]
    fn lost_probes_are_sent_again_until_one_comes_back() {
        let seconds = watch(|second| (second >= 7).then_some(ROUND_TRIP));
        assert_eq!((seconds[6], seconds[8]), ((true, 10), (false, 0)));
    }

    #[test]
    fn the_lane_to_a_peer_that_returns_is_probed_at_once_and_untried_until_that_comes_back() {
        let (mut queues, mut peers, now) = (Queues::default(), Peers::default(), Duration::from_secs(9));
        peers.set(PEER, Link { health: Health::Well, round_trip: ROUND_TRIP });
        queues.note_return(PEER, Lane::Order);
        assert_eq!(queues.due(now, &peers, 500), [(PEER, Lane::Order)]);
        assert!(queues.is_untried(PEER, Lane::Order));
        queues.came_back(PEER, Lane::Order, now, now + 3 * ROUND_TRIP);
        assert!(!queues.is_untried(PEER, Lane::Order));
    }
}
