//! The coordinator's rule for a tentative entry: confirm it or withdraw it.
//!
//! If it did both, it would answer from one entry while the other replicas ran the operation in another. So each entry
//! gets at most one decision, and only from the value that made its offer. A restart loses that value, and so decides nothing.

use std::time::Duration;

use trellis_lattice::{Dot, Seen};

use super::offer::{Attempt, Unseen};
use crate::raft::raft_log::LogEnd;
use crate::{Seat, Seats};

/// A coordinator that looks so long after the cutoff was stalled itself, and the reports may be waiting in its sockets.
const OWN_STALL: Duration = Duration::from_millis(10);

/// What its coordinator must know of a tentative entry that is committed.
#[derive(Clone, Debug)]
pub struct Tentative {
    pub attempt: Attempt,
    pub at: LogEnd,
    pub turn: u64,
    /// The edits that it agrees on.
    pub seen: Seen,
    /// The witnesses that the leader has not waited for.
    pub awaits: Seats,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Decision {
    /// With those of the awaited witnesses that have not reported in time.
    Confirm {
        at: LogEnd,
        late: Seats,
    },
    Withdraw {
        turn: u64,
        unseen: Unseen,
        awaits: Seats,
    },
}

/// The reports on one attempt.
pub struct Gather {
    reported: Seats,
    unseen: Unseen,
    cutoff: Duration,
    /// By how much the cutoff may yet be put off.
    extension: Duration,
    tentative: Option<Tentative>,
    last_turn: u64,
}

impl Gather {
    /// The last report is `due` then.
    pub fn new(due: Duration, grace: Duration) -> Self {
        let (reported, unseen) = Default::default();
        Self { reported, unseen, cutoff: due + grace, extension: grace, tentative: None, last_turn: 0 }
    }

    pub fn on_report(&mut self, from: Seat, unseen: &Seen) {
        if !self.reported.has(from) && !unseen.is_empty() {
            self.unseen.push((from, unseen.clone()));
        }
        self.reported = self.reported.with(from);
    }

    /// These seats are in a later life than the poll went to, perhaps on another node. So they are silent again.
    pub fn disregard(&mut self, seats: Seats) {
        self.reported = self.reported.minus(seats);
        self.unseen.retain(|(seat, _)| !seats.has(*seat));
    }

    pub fn on_committed(&mut self, entry: Tentative) {
        if entry.turn > self.last_turn {
            (self.last_turn, self.tentative) = (entry.turn, Some(entry));
        }
    }

    pub fn has_had_an_entry(&self) -> bool {
        self.last_turn > 0
    }

    /// A fetch may carry the object past an entry that the leader has settled. What is agreed then includes later entries'
    /// edits, so a confirmation would call a witness heard whose edit the step lacked.
    pub fn on_taken_through(&mut self, turn: u64) {
        self.tentative.take_if(|it| it.turn <= turn);
    }

    /// When [`decide`](Self::decide) will stop waiting for reports, if they are all that it waits for.
    pub fn cutoff(&self) -> Option<Duration> {
        self.tentative.is_some().then_some(self.cutoff)
    }

    /// The witnesses that have reported no edit but those for which `has` holds.
    pub fn heard(&self, has: impl Fn(Dot) -> bool) -> Seats {
        let lacking = self.unseen.iter().filter(|(_, unseen)| !unseen.iter().all(&has));
        self.reported.minus(lacking.map(|(seat, _)| *seat).collect())
    }

    /// `is_agreed` says whether an earlier entry has agreed on an edit.
    pub fn decide(&mut self, now: Duration, is_agreed: impl Fn(Dot) -> bool) -> Option<Decision> {
        let &Tentative { at, turn, ref seen, awaits, .. } = self.tentative.as_ref()?;
        let missed = self.reported.minus(self.heard(|dot| seen.has(dot) || is_agreed(dot)));
        let silent = awaits.minus(self.reported);
        if now > self.cutoff + OWN_STALL && !self.extension.is_zero() {
            self.cutoff = now + std::mem::take(&mut self.extension);
        }
        let decision = if !missed.and(awaits).is_empty() {
            // Also what the leader gave up on for this entry: the next one must have it too, or name its witness.
            let unseen = self.unseen.iter().filter(|(seat, _)| missed.has(*seat)).cloned().collect();
            Decision::Withdraw { turn, unseen, awaits: silent }
        } else if silent.is_empty() || now >= self.cutoff {
            Decision::Confirm { at, late: silent }
        } else {
            return None;
        };
        self.tentative = None;
        Some(decision)
    }
}

#[cfg(test)]
mod tests {
    use trellis_lattice::Origin;

    use super::*;

    const AT: LogEnd = LogEnd { term: 1, index: 7 };

    fn edits(number: u64) -> Seen {
        Seen::from_iter([Dot { origin: Origin(1), number }])
    }

    fn entry(turn: u64, seen: u64, awaits: Seats) -> Tentative {
        Tentative { attempt: Attempt(1), at: AT, turn, seen: edits(seen), awaits }
    }

    /// Two witnesses, with a cutoff at 180 ms.
    fn gather() -> Gather {
        let mut gather = Gather::new(Duration::from_millis(150), Duration::from_millis(30));
        gather.on_committed(entry(1, 5, Seats::first(2)));
        gather
    }

    fn decide(gather: &mut Gather, millis: u64) -> Option<Decision> {
        gather.decide(Duration::from_millis(millis), |_| false)
    }

    #[test]
    fn an_entry_that_has_all_that_was_reported_is_confirmed_once() {
        let mut gather = gather();
        gather.on_report(Seat(0), &edits(5));
        assert_eq!(decide(&mut gather, 100), None);
        gather.on_report(Seat(1), &Seen::NONE);
        assert_eq!(decide(&mut gather, 150), Some(Decision::Confirm { at: AT, late: Seats::NONE }));
        assert_eq!(decide(&mut gather, 150), None);
    }

    #[test]
    fn a_withdrawn_entry_is_never_confirmed_though_a_later_leader_commits_it_again() {
        let (mut gather, second) = (gather(), Seats::NONE.with(Seat(1)));
        gather.on_report(Seat(0), &edits(6));
        let unseen = [(Seat(0), edits(6))].into();
        assert_eq!(decide(&mut gather, 100), Some(Decision::Withdraw { turn: 1, unseen, awaits: second }));
        gather.on_committed(entry(1, 5, Seats::first(2)));
        assert_eq!(decide(&mut gather, 180), None);
        gather.on_committed(entry(2, 6, second));
        assert_eq!(decide(&mut gather, 180), Some(Decision::Confirm { at: AT, late: second }));
    }

    #[test]
    fn a_second_withdrawal_names_the_edit_that_the_leader_could_not_fetch_for_the_first() {
        let mut gather = gather();
        gather.on_report(Seat(0), &edits(6));
        decide(&mut gather, 100).unwrap();
        gather.on_committed(entry(2, 5, Seats::NONE.with(Seat(1))));
        gather.on_report(Seat(1), &edits(7));
        let unseen = Unseen::from_iter([(Seat(0), edits(6)), (Seat(1), edits(7))]);
        assert_eq!(
            decide(&mut gather, 150),
            Some(Decision::Withdraw { turn: 2, unseen, awaits: Seats::NONE })
        );
    }

    #[test]
    fn a_report_that_comes_after_the_confirmation_withdraws_nothing_and_leaves_its_seat_unheard() {
        let mut gather = gather();
        assert_eq!(decide(&mut gather, 180), Some(Decision::Confirm { at: AT, late: Seats::first(2) }));
        gather.on_report(Seat(0), &edits(6));
        assert_eq!((decide(&mut gather, 181), gather.heard(|dot| dot.number <= 5)), (None, Seats::NONE));
    }

    #[test]
    fn an_entry_whose_turn_is_taken_is_not_judged_by_what_later_ones_have_agreed_on() {
        let mut gather = gather();
        gather.on_report(Seat(0), &edits(6));
        gather.on_report(Seat(1), &Seen::NONE);
        gather.on_taken_through(1);
        assert_eq!(gather.decide(Duration::ZERO, |_| true), None);
    }

    #[test]
    fn a_coordinator_that_was_stalled_waits_once_more() {
        let mut gather = gather();
        assert_eq!([500, 529, 900].map(|now| decide(&mut gather, now).is_some()), [false, false, true]);
    }
}
