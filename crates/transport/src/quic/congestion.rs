//! How much may be sent, by the queue that shows in the round trip.
//!
//! A window that shrinks at every loss cannot carry the edits over a long link, so scattered loss is ignored. Once in
//! each round trip, the least delay of that round is compared with the link's base. If it is clearly longer, the window
//! is cut to what the link has been delivering, and what the delay does then tells its cause:
//!
//! - It goes: the queue was this connection's own. The window grows again, gently at first.
//! - It came in one step or is long, and stays just as it is: the route is longer. That is the new base, and the cut is undone.
//! - It stays otherwise: the queue is another flow's, which would take all that is yielded. While that lasts, the
//!   window goes by loss, as TCP's does.
//!
//! Jitter lengthens the delay too, and no cut cures that. A queue keeps packets in order, so how far they overtake each
//! other says how much of the delay to excuse.
//!
//! So does a machine that is short of CPU, and a cut would only leave it further behind. A queue delays the packets of one
//! round alike, so how widely their delays spread is excused too, unless packets are being lost.
//!
//! The peer's own queue is taken out, as its timestamps show that. Otherwise the busier way would starve the other.
//!
//! When a link suddenly narrows, a window that was never cut holds seconds of it, and rounds become as slow. So while packets
//! come and acknowledgements are long overdue, the link counts as *swamped*, and no round is waited for.
//!
//! A node that pauses makes them as late, and must count as neither a queue nor a swamp. See [`pauses`].

mod pauses;

use std::time::{Duration, Instant};

use self::pauses::{Pauses, Usual, Verdict};
use super::feedback::Fate;

const PACKET: f64 = 1200.;
const MIN_WINDOW: f64 = 6. * PACKET;
const INITIAL_WINDOW: f64 = 64. * PACKET;
pub(super) const MAX_WINDOW: usize = 32 << 20;
/// How far beyond the window urgent frames may go on a link that is not full, besides half of it.
const URGENT_RESERVE: f64 = 16. * PACKET;
/// Keeps one flush short, since it may be on a host's thread, and within a receiver's default socket buffer.
const MAX_BURST: f64 = 100. * PACKET;

// In seconds.
const TARGET_QUEUE: f64 = 0.008;
/// Beyond this, heartbeats are late. No flow is competed with for such a queue.
const MAX_QUEUE: f64 = 0.2;
/// Packets that take alike within this, though sent over `LEVEL_FOR`, have met no fast-growing queue.
const LEVEL_WITHIN: f64 = 0.04;
const LEVEL_FOR: Duration = Duration::from_millis(100);
/// A longer queue on the way back widens the window.
const LONG_QUEUE_BACK: f64 = 0.03;
/// The most delay that is excused for jitter, and for the time that packets take to enter a narrow link.
const MAX_EXCUSED: f64 = 0.02;
/// Acknowledgements wait for a beat, so their delays spread this much between idle machines.
const USUAL_SPREAD: f64 = 0.003;
const MAX_NOISE: f64 = 0.02;
/// Both ends may work on a beat, so acknowledgements take this long on the shortest link.
const MIN_BASE: f64 = 0.005;
const MIN_ROUND: f64 = 0.02;
/// A link with a longer round trip is taken to leave its region.
const LONG_LINK: f64 = 0.015;

/// A queue too short to show as delay shows as this much loss, in two rounds running. One may be chance.
const HEAVY_LOSS: f64 = 0.12;
/// More than a sound link loses. The queue may then be a short one that overflows, and no noise excuses it.
const TELLING_LOSS: f64 = 0.005;
const BASE_KEPT_FOR: Duration = Duration::from_secs(10);
/// A queue that outlasts this many cuts is somebody else's.
const MAX_CUTS: u32 = 4;
/// For so many rounds after a cut, the link counts as full.
const FULL_FOR_ROUNDS: u32 = 30;

#[derive(Clone, Copy)]
struct Round {
    began: Instant,
    first_sent: Option<Instant>,
    min_delay: f64,
    /// Each packet's delay, times its bytes.
    delays: f64,
    min_way_back: Option<f64>,
    acked: f64,
    lost: f64,
    max_in_flight: f64,
    /// Either end has paused, so its delays say nothing of the link.
    has_pause: bool,
    /// This end did not run while packets waited for their turn to leave.
    has_overslept: bool,
}

impl Round {
    fn new(began: Instant) -> Self {
        Self {
            began,
            first_sent: None,
            min_delay: f64::MAX,
            delays: 0.,
            min_way_back: None,
            acked: 0.,
            lost: 0.,
            max_in_flight: 0.,
            has_pause: false,
            has_overslept: false,
        }
    }

    /// Its delay and the most that was in flight, if all its packets met the same long `queue`.
    fn plateau(&self, queue: f64) -> Option<(f64, f64)> {
        let is_even = self.delays / self.acked < self.min_delay + 2. * level_within(queue);
        (is_even && queue > MAX_QUEUE / 2.).then_some((self.min_delay, self.max_in_flight))
    }
}

fn level_within(queue: f64) -> f64 {
    (queue / 10.).min(LEVEL_WITHIN)
}

/// A run of rounds that all show a queue.
struct Episode {
    /// The least delay of its first round, if that came in one step.
    step: Option<f64>,
    window_before: f64,
    in_flight_before: f64,
    quiet_rounds_before: u32,
    cuts: u32,
    /// A long delay that its latest rounds have all kept, and the most that was in flight in the first of them.
    plateau: Option<(f64, f64)>,
}

impl Episode {
    /// Whether a long delay has stayed as it was while much less came to be in flight. A queue of its own would have shrunk.
    fn has_outlasted_cuts(&mut self, round: &Round, queue: f64) -> bool {
        let kept = self.plateau.filter(|(delay, _)| (round.min_delay - delay).abs() < level_within(queue));
        self.plateau = round.plateau(queue).map(|new| kept.unwrap_or(new));
        self.plateau.is_some_and(|(_, in_flight)| round.max_in_flight < 0.7 * in_flight)
    }
}

/// The window is cut only once the packets from before it `began` are acknowledged. If those all took alike, the route is longer.
struct Swamp {
    began: Instant,
    in_flight: f64,
    cut_to: Option<f64>,
}

pub(super) struct Congestion {
    window: f64,
    in_flight: f64,
    /// The least delay of this period and of the last.
    bases: [f64; 2],
    /// The same for the way from the peer, plus the difference between the clocks.
    bases_back: [f64; 2],
    /// Of the same two periods, the furthest that a packet was overtaken.
    jitters: [f64; 2],
    /// As of the peer's latest timestamp.
    latest_queue_back: f64,
    newest_acked: Instant,
    /// When there was last hardly anything in flight. Acknowledgements may be put off then.
    last_slight: Instant,
    /// For how long an acknowledgement was overdue when a packet last came.
    overdue: f64,
    swamp: Option<Swamp>,
    pauses: Pauses,
    /// All acknowledged packets that were sent since then took about so long.
    level: (Instant, f64),
    /// A delay that is not overdue, and by when the base will have followed it.
    longer_route: Option<(f64, Instant)>,
    /// Earlier packets went another way, so it says nothing if later ones overtake them.
    path_since: Instant,
    period_began: Instant,
    round: Round,
    last_queue: f64,
    /// The part of that which only noise excused.
    excused_queue: f64,
    /// By how much the last round's mean delay exceeded its least. Acknowledgements wait for a beat, or for company.
    spread: f64,
    /// How much of that is beyond the usual. It rises at once, and falls slowly.
    noise: f64,
    /// What the last round showed.
    has_queue: bool,
    has_heavy_loss: bool,
    was_cut_for_queue: bool,
    /// What the latest rounds delivered, in bytes a second.
    rates: [f64; 8],
    cut_at: Instant,
    quiet_rounds: u32,
    episode: Option<Episode>,
    /// The bytes that pacing allows, as of `paced_at`.
    credit: f64,
    paced_at: Instant,
}

impl Congestion {
    pub fn new(now: Instant, round_trip: Duration) -> Self {
        Self {
            window: INITIAL_WINDOW,
            in_flight: 0.,
            bases: [round_trip.as_secs_f64(); 2],
            bases_back: [f64::MAX; 2],
            jitters: [0.; 2],
            latest_queue_back: 0.,
            newest_acked: now,
            last_slight: now,
            overdue: 0.,
            swamp: None,
            pauses: Pauses::new(now),
            level: (now, 0.),
            longer_route: None,
            path_since: now,
            period_began: now,
            round: Round::new(now),
            last_queue: 0.,
            excused_queue: 0.,
            spread: 0.,
            noise: 0.,
            has_queue: false,
            has_heavy_loss: false,
            was_cut_for_queue: false,
            rates: [0.; 8],
            cut_at: now,
            quiet_rounds: u32::MAX,
            episode: None,
            credit: MAX_BURST,
            paced_at: now,
        }
    }

    /// Whether the link has lately had more to carry than it could.
    pub fn is_full(&self) -> bool {
        self.quiet_rounds < FULL_FOR_ROUNDS
    }

    /// Packets that are lost meanwhile have probably found the queue full, and are no fault of the link's.
    pub fn has_queue(&self) -> bool {
        self.has_queue || self.is_full() && self.was_cut_for_queue
    }

    /// What packets wait in the network, if that is longer than the window is meant to allow. When a link suddenly narrows,
    /// all that is in flight waits there, for seconds.
    pub fn deep_queue(&self) -> Duration {
        Duration::from_secs_f64(if self.is_swamped() { self.overdue } else { 0. })
    }

    pub fn is_long(&self) -> bool {
        self.base() >= LONG_LINK
    }

    pub fn awaits_acks(&self) -> bool {
        self.in_flight > 0.
    }

    /// How many bytes of streams may leave now.
    pub fn room(&mut self, now: Instant) -> usize {
        let (rate, since) = (self.pacing_rate(), std::mem::replace(&mut self.paced_at, now));
        self.round.has_overslept |= self.credit < PACKET && (now - since).as_secs_f64() > TARGET_QUEUE;
        // Edits come in a clump every 10 ms, which is spread out only if it would queue.
        let burst =
            if self.is_full() { (rate * 0.004).max(2. * PACKET) } else { (rate * 0.01).max(24. * PACKET) };
        // A thread that wakes late must not lose the time.
        let burst = (burst + 2. * rate * self.noise).min(MAX_BURST);
        self.credit = (self.credit + rate * (now - since).as_secs_f64()).min(burst);
        let room = self.credit.min(self.limit() - self.in_flight);
        if room < PACKET { 0 } else { room as usize }
    }

    /// Urgent frames are not paced, and have room when streams have filled the window.
    ///
    /// On a full link that is little, or they would keep a queue that no cut shortens, and so pass for another flow.
    pub fn urgent_room(&self) -> usize {
        let limit = self.limit();
        let is_full = self.is_full() || self.is_swamped();
        let reserve = if is_full { limit / 16. + 2. * PACKET } else { limit / 2. + URGENT_RESERVE };
        (limit + reserve - self.in_flight).min(MAX_BURST) as usize
    }

    /// When there will be `room`, unless that takes an acknowledgement.
    pub fn next_room(&self) -> Option<Instant> {
        let wait = Duration::from_secs_f64((PACKET - self.credit).max(0.) / self.pacing_rate());
        (self.limit() - self.in_flight >= PACKET).then(|| self.paced_at + wait)
    }

    pub fn note_new_path(&mut self, now: Instant) {
        (self.path_since, self.jitters) = (now, [0.; 2]);
    }

    /// A packet has taken so many seconds from the peer, by the two clocks.
    pub fn note_way_back(&mut self, delay: f64) {
        self.round.min_way_back = Some(self.round.min_way_back.map_or(delay, |least| least.min(delay)));
        self.latest_queue_back = delay - self.bases_back[0].min(self.bases_back[1]);
    }

    /// Packets have come, and all their acknowledgements have been noted.
    pub fn note_arrival(&mut self, now: Instant) {
        if matches!(self.look_for_pause(now), Verdict::Undecided | Verdict::Pauses) {
            return;
        }
        let awaited = (now - self.newest_acked.max(self.last_slight)).as_secs_f64();
        let (level_from, level_delay) = self.level;
        let is_level =
            self.newest_acked >= level_from + LEVEL_FOR && level_delay > self.base() + MAX_QUEUE / 2.;
        if let Some(swamp) = self.swamp.take_if(|swamp| is_level && level_from < swamp.began) {
            // A sender that stalled behind a cap sees the same, and an unused window would let all that has waited leave at once.
            self.window = self.window.min(swamp.in_flight.max(MIN_WINDOW));
            self.longer_route = Some((level_delay, now + 3 * BASE_KEPT_FOR));
        }
        self.longer_route.take_if(|(delay, until)| now > *until || level_delay < *delay - MAX_QUEUE);
        let usual = self.longer_route.map_or(0., |(delay, _)| delay).max(self.base());
        self.overdue = if self.in_flight < MIN_WINDOW / 2. { 0. } else { awaited - usual };
        let (is_swamped, limit) = (self.is_swamped(), self.limit());
        if is_swamped {
            let swamp =
                self.swamp.get_or_insert(Swamp { began: now, in_flight: self.in_flight, cut_to: None });
            let is_deep = self.overdue - self.pauses.fresh_silence(now) > 2. * MAX_QUEUE;
            swamp.cut_to = is_deep.then_some(limit).or(swamp.cut_to);
        }
        let ended = self.swamp.take_if(|swamp| !is_swamped || self.newest_acked > swamp.began);
        if let Some(window) = ended.and_then(|swamp| swamp.cut_to) {
            (self.window, self.quiet_rounds, self.was_cut_for_queue) = (self.window.min(window), 0, true);
            // No round may have seen how far the delay rose beyond its first step.
            self.episode.iter_mut().for_each(|episode| episode.step = None);
        }
    }

    pub fn note_sent(&mut self, now: Instant, bytes: usize) {
        if self.in_flight < MIN_WINDOW / 2. {
            self.last_slight = now;
        }
        self.in_flight += bytes as f64;
        self.credit = (self.credit - bytes as f64).max(-self.window / 4.);
        self.round.max_in_flight = self.round.max_in_flight.max(self.in_flight);
        self.pauses.note_sent(now);
    }

    pub fn note(&mut self, now: Instant, fate: Fate) {
        match fate {
            Fate::Acked { sent, bytes } => {
                self.pauses.note_arrival(now, self.usual());
                self.pauses.note_acked(sent);
                self.round.min_delay = self.round.min_delay.min((now - sent).as_secs_f64());
                self.newest_acked = self.newest_acked.max(sent);
                let delay = (now - self.newest_acked).as_secs_f64();
                if (delay - self.level.1).abs() > LEVEL_WITHIN {
                    self.level = (self.newest_acked, delay);
                }
                if sent > self.path_since {
                    self.jitters[0] = self.jitters[0].max((self.newest_acked - sent).as_secs_f64());
                }
                self.round.delays += (now - sent).as_secs_f64() * bytes as f64;
                self.round.acked += bytes as f64;
                self.round.first_sent.get_or_insert(sent);
            }
            Fate::InFlight(bytes) => {
                self.in_flight = bytes as f64;
                // A lone packet's acknowledgement is put off, so a few small ones say nothing about the link.
                let is_telling = self.round.acked >= MIN_WINDOW / 2.;
                let is_over = (now - self.round.began).as_secs_f64() > self.round.min_delay.max(MIN_ROUND);
                if is_telling && is_over && self.look_for_pause(now) != Verdict::Undecided {
                    self.end_round(now);
                }
            }
            Fate::Lost { bytes, .. } => {
                self.round.lost += bytes as f64;
                self.in_flight = (self.in_flight - bytes as f64).max(0.);
            }
        }
    }

    fn look_for_pause(&mut self, now: Instant) -> Verdict {
        let usual = self.usual();
        self.pauses.note_arrival(now, usual);
        let verdict = self.pauses.verdict(now, usual);
        if let Verdict::Pause(oldest_awaited) = verdict {
            (self.round.has_pause, self.last_slight) = (true, self.last_slight.max(oldest_awaited));
        }
        if verdict == Verdict::Undecided && self.is_swamped() { Verdict::NoPause } else { verdict }
    }

    fn usual(&self) -> Usual {
        let [round_trip, gap] =
            [self.usual_round_trip(), TARGET_QUEUE + self.time_to_enter()].map(Duration::from_secs_f64);
        Usual { round_trip, has_queue: self.has_queue || self.is_swamped(), gap }
    }

    /// What the packets of one acknowledgement take to enter the link.
    fn time_to_enter(&self) -> f64 {
        (2. * PACKET / self.delivery_rate()).min(MAX_EXCUSED)
    }

    fn limit(&self) -> f64 {
        if self.is_swamped() {
            return self.window.min((self.rates[0] * (self.base() + MAX_QUEUE)).max(MIN_WINDOW));
        }
        // So much has arrived, though its acknowledgements still queue. Without room for it, this way would lie idle.
        let arrived = self.rates[0] * (self.latest_queue_back - LONG_QUEUE_BACK).clamp(0., 2. * MAX_QUEUE);
        self.window + arrived
    }

    fn is_swamped(&self) -> bool {
        self.overdue > MAX_QUEUE
    }

    fn base(&self) -> f64 {
        self.bases[0].min(self.bases[1]).max(MIN_BASE)
    }

    fn queue_back(&self, round: &Round) -> f64 {
        round.min_way_back.map_or(0., |delay| delay - self.bases_back[0].min(self.bases_back[1]))
    }

    fn jitter(&self) -> f64 {
        self.jitters[0].max(self.jitters[1]).min(MAX_EXCUSED)
    }

    fn usual_round_trip(&self) -> f64 {
        self.base() + self.jitter()
    }

    /// In bytes a second.
    fn delivery_rate(&self) -> f64 {
        self.rates.into_iter().fold(0., f64::max)
    }

    fn tolerated_queue(&self, round: &Round) -> f64 {
        let queue = (TARGET_QUEUE + 2. * self.jitter()).max(5. * self.noise_in(round));
        queue + self.time_to_enter()
    }

    fn noise_in(&self, round: &Round) -> f64 {
        if round.lost > TELLING_LOSS * round.acked { 0. } else { self.noise }
    }

    fn pacing_rate(&self) -> f64 {
        // Any faster, and the window would leave in bursts. Those pass for noise, which excuses a longer queue.
        let when_full = self.window / (self.usual_round_trip() + self.excused_queue);
        if self.is_full() { when_full } else { 1.25 * self.window / self.usual_round_trip() }
    }

    fn end_round(&mut self, now: Instant) {
        let next = Round { max_in_flight: self.in_flight, ..Round::new(now) };
        let round = std::mem::replace(&mut self.round, next);
        if now - self.period_began > BASE_KEPT_FOR && !round.has_pause {
            (self.bases, self.period_began) = ([f64::MAX, self.bases[0]], now);
            (self.bases_back, self.jitters) = ([f64::MAX, self.bases_back[0]], [0., self.jitters[0]]);
        }
        self.bases[0] = self.bases[0].min(round.min_delay);
        self.bases_back[0] = self.bases_back[0].min(round.min_way_back.unwrap_or(f64::MAX));
        self.latest_queue_back = round.min_way_back.map_or(0., |_| self.latest_queue_back);
        self.rates.rotate_right(1);
        self.rates[0] = round.acked / (now - round.began).as_secs_f64();
        // What was sent before the last cut says nothing about the window that there is now.
        if round.first_sent.is_some_and(|sent| sent + Duration::from_secs_f64(MIN_ROUND) < self.cut_at) {
            return;
        }
        let mean_delay = round.delays / round.acked;
        self.spread = mean_delay - round.min_delay;
        let noise = (self.spread - USUAL_SPREAD).clamp(0., MAX_NOISE);
        self.noise = noise.max((3. * self.noise + noise) / 4.);
        // Lost packets keep their room in the window for a while, and in that pause a short queue runs empty.
        let has_overflowed = self.is_full() && round.lost > 0. && round.max_in_flight > 0.75 * self.window;
        let delay = if has_overflowed { mean_delay } else { round.min_delay };
        let elsewhere = self.queue_back(&round) + self.pauses.excuse();
        let queue = if round.has_pause { 0. } else { delay - self.base() - elsewhere };
        // With so little in flight, no cut could shorten a queue.
        let is_slight = round.max_in_flight < MIN_WINDOW / 2.;
        let had_heavy_loss = self.has_heavy_loss;
        self.has_heavy_loss = round.lost > (HEAVY_LOSS * (round.lost + round.acked)).max(10. * PACKET);
        self.has_queue = !is_slight && queue > self.tolerated_queue(&round);
        if !is_slight && self.has_heavy_loss && (had_heavy_loss || self.has_queue) {
            self.cut(now, &round);
        } else if self.has_queue {
            self.meet_queue(now, &round, queue);
        } else {
            self.grow(&round);
        }
        self.last_queue = queue;
        self.excused_queue = if self.has_queue { 0. } else { (queue - TARGET_QUEUE - self.jitter()).max(0.) };
        self.window = self.window.clamp(MIN_WINDOW, MAX_WINDOW as f64);
        tracing::trace!(self.window, base = self.base(), queue, round.acked, round.lost, round.max_in_flight);
    }

    /// Gently just after a cut, then ever faster; but never far beyond what is in use.
    fn grow(&mut self, round: &Round) {
        (self.episode, self.quiet_rounds) = (None, self.quiet_rounds.saturating_add(1));
        let rounds = f64::from(self.quiet_rounds);
        let gain = (1. + 0.003 * rounds + 0.05 * (rounds - 20.).max(0.)).min(2.);
        // A node that seldom runs needs a pace at which little of the window is ever in flight.
        let in_use = if round.has_overslept { self.window } else { round.max_in_flight };
        self.window = self.window.max((self.window * gain).min(3. * in_use));
    }

    fn cut(&mut self, now: Instant, round: &Round) {
        let spread = self.spread.min(TARGET_QUEUE / 2. + self.noise_in(round));
        let delivered = self.delivery_rate() * (self.usual_round_trip() + spread);
        // After a quiet time, the rates say little of what the link can do.
        let window = (0.98 * delivered).max(round.max_in_flight / 4.).min(0.94 * self.window);
        (self.window, self.cut_at, self.quiet_rounds) = (window, now, 0);
        self.was_cut_for_queue = self.has_queue;
    }

    fn meet_queue(&mut self, now: Instant, round: &Round, queue: f64) {
        let Some(episode) = &mut self.episode else {
            self.episode = Some(Episode {
                step: (self.last_queue < queue / 4.).then_some(round.min_delay),
                window_before: self.window,
                in_flight_before: round.max_in_flight,
                quiet_rounds_before: self.quiet_rounds,
                cuts: 0,
                plateau: round.plateau(queue),
            });
            // If the window is far from used up, one slow round is likelier a busy machine than a full link.
            if round.max_in_flight > 0.75 * self.window {
                self.cut(now, round);
            }
            return;
        };
        let has_cut = self.quiet_rounds == 0 && self.window < episode.window_before;
        // A queue that grows and then drains passes its first length again.
        episode.step.take_if(|step| round.min_delay > *step + queue / 2.);
        let is_level =
            episode.step.is_some_and(|step| (round.min_delay - step).abs() < (queue / 10.).min(0.004));
        if episode.has_outlasted_cuts(round, queue) || has_cut && is_level {
            (self.window, self.quiet_rounds) = (episode.window_before, episode.quiet_rounds_before);
            (self.bases, self.episode) = ([round.min_delay; 2], None);
            self.bases_back = [round.min_way_back.unwrap_or(f64::MAX); 2];
        } else if queue > MAX_QUEUE || episode.cuts < MAX_CUTS {
            episode.cuts = if queue > MAX_QUEUE { 0 } else { episode.cuts + 1 };
            self.cut(now, round);
        } else if episode.cuts == MAX_CUTS {
            episode.cuts += 1;
            self.window = self.window.max(0.7 * episode.window_before.min(episode.in_flight_before));
        } else if round.lost > 0. {
            (self.window, self.cut_at) = (0.7 * self.window, now);
        } else if round.max_in_flight > 0.75 * self.window {
            self.window += 2. * PACKET;
        }
    }
}

#[cfg(test)]
mod tests;
