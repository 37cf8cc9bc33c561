//! Tells a pause from a cap.
//!
//! Both make acknowledgements late. But while either end is paused nothing at all comes, and afterwards all that is overdue
//! comes at once. A capped link never makes up for lost time, and nor does a longer route.
//!
//! So a silence begins a *trial*, during which the link is not judged. It was a pause if the acknowledgements catch up. It was
//! none if they come no faster than the packets had left. See `journal/bugs/pause-passed-for-a-full-link.md`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Acknowledgements have caught up once they are late by less than half of the silence, and less than this.
const CAUGHT_UP_WITHIN: Duration = Duration::from_millis(100);
/// A node that runs again may take this long to read anything, and an eighth of its pause.
const GRACE: Duration = Duration::from_millis(10);
/// On a link that has shown a queue, acknowledgements must have made up this much time.
const TELLING_GAIN: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    NoPause,
    Undecided,
    /// Nothing that left before this is still awaited.
    Pause(Instant),
    /// All that met the first silence has arrived. What is late now has met a further one, or a short queue.
    Pauses,
}

/// What a link does while both ends run.
#[derive(Clone, Copy)]
pub(super) struct Usual {
    /// Without a queue.
    pub round_trip: Duration,
    pub has_queue: bool,
    /// The longest that nothing comes while an acknowledgement is due.
    pub gap: Duration,
}

struct Trial {
    began: Instant,
    /// When its latest silence ended, and the one before.
    silences: [Option<Instant>; 2],
    longest_silence: Duration,
    /// For how long packets have been coming.
    elapsed: Duration,
    /// When the oldest packet had left that was awaited at first.
    first_awaited: Instant,
}

impl Trial {
    fn new(began: Instant, first_awaited: Instant) -> Self {
        let (silences, longest_silence, elapsed) = Default::default();
        Self { began, silences, longest_silence, elapsed, first_awaited }
    }

    /// Whether pauses can still explain that an acknowledgement has not come, which was `due` then.
    ///
    /// A packet can wait for each end once. On a capped link between nodes that pause, silences follow each other for ever.
    fn allows_another_silence(&self, due: Instant, usual: Usual) -> bool {
        !usual.has_queue && self.silences[1].is_none_or(|end| end <= due)
    }

    /// `oldest` is when the oldest packet left that is still awaited.
    fn is_catching_up(&self, oldest: Instant) -> bool {
        self.elapsed <= GRACE + self.longest_silence / 8 + (oldest - self.first_awaited) / 2
    }
}

pub(super) struct Pauses {
    last_arrival: Instant,
    newest_acked: Instant,
    /// When the packets left that followed it.
    awaited: VecDeque<Instant>,
    trial: Option<Trial>,
    /// When it ended, and how long it was.
    latest_silence: (Instant, Duration),
}

impl Pauses {
    pub fn new(now: Instant) -> Self {
        Self {
            last_arrival: now,
            newest_acked: now,
            awaited: VecDeque::new(),
            trial: None,
            latest_silence: (now, Duration::ZERO),
        }
    }

    pub fn note_sent(&mut self, now: Instant) {
        self.awaited.push_back(now);
    }

    pub fn note_acked(&mut self, sent: Instant) {
        self.newest_acked = self.newest_acked.max(sent);
        while self.awaited.pop_front_if(|it| *it <= sent).is_some() {}
    }

    /// Call it before noting what has come.
    pub fn note_arrival(&mut self, now: Instant, usual: Usual) {
        let last_arrival = std::mem::replace(&mut self.last_arrival, now);
        let Some(&oldest) = self.awaited.front() else { return };
        let due = oldest + usual.round_trip;
        let silence = now - last_arrival.max(due);
        if silence > usual.gap {
            self.latest_silence = (now, silence);
            if self.trial.take_if(|trial| !trial.allows_another_silence(due, usual)).is_some() {
                return;
            }
            let trial = self.trial.get_or_insert(Trial::new(now, oldest));
            trial.silences = [Some(now), trial.silences[0]];
            trial.longest_silence = trial.longest_silence.max(silence);
        } else if let Some(trial) = &mut self.trial {
            trial.elapsed += silence;
        }
    }

    /// The seconds of the latest silence, if it has only just ended. It may have been a pause, even if its trial has failed.
    pub fn fresh_silence(&self, now: Instant) -> f64 {
        let (ended, silence) = self.latest_silence;
        if now < ended + GRACE + silence / 8 { silence.as_secs_f64() } else { 0. }
    }

    /// The seconds of delay that a trial which is still open can explain.
    pub fn excuse(&self) -> f64 {
        self.trial.as_ref().map_or(0., |trial| trial.longest_silence.as_secs_f64())
    }

    /// Ends the trial, if there is one and enough is known.
    pub fn verdict(&mut self, now: Instant, usual: Usual) -> Verdict {
        let Some(trial) = self.trial.take() else { return Verdict::NoPause };
        let oldest = self.awaited.front().copied().unwrap_or(now);
        if now < oldest + usual.round_trip + (trial.longest_silence / 2).min(CAUGHT_UP_WITHIN) {
            // A window that was cut leaves in one burst. On a longer route it comes back in one too, after a silence.
            let has_gained = self.newest_acked > trial.first_awaited + trial.elapsed + TELLING_GAIN;
            return if has_gained || !usual.has_queue { Verdict::Pause(oldest) } else { Verdict::NoPause };
        }
        self.trial = Some(trial).filter(|trial| trial.is_catching_up(oldest));
        match &self.trial {
            None => Verdict::NoPause,
            Some(trial) if oldest >= trial.began && !usual.has_queue => Verdict::Pauses,
            Some(_) => Verdict::Undecided,
        }
    }
}
