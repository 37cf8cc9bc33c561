//! Which of an object's edits every replica has agreed on, so that tokens may stop naming them.
//!
//! After a retirement, a token says "all that was retired" in place of those dots. A replica that has yet to take the
//! retirement reads that as "all that is agreed here". If it held one of the edits without having agreed on it, it would
//! acknowledge a removal under such a token and go on showing the item. So the leader first fetches the object from
//! all the others, and retires only what each had agreed on.

use std::time::Duration;

use trellis_lattice::Seen;

use crate::{Seat, Seats};

const TIMEOUT: Duration = Duration::from_secs(2);

/// The leader's fetch of one object from all the others.
pub struct Retiring {
    began: Duration,
    /// Answers to earlier questions do not count.
    since: Duration,
    /// A seat that is being refilled stays behind for long, and each question carries the object's version vector.
    next_question: Duration,
    /// The leader's, when it began.
    turn: u64,
    /// What was agreed at that turn, and all that have answered had seen.
    stable: Seen,
    answered: Seats,
}

impl Retiring {
    pub fn new(now: Duration, turn: u64, agreed: Seen) -> Self {
        Self { began: now, since: now, next_question: now, turn, stable: agreed, answered: Seats::NONE }
    }

    pub fn is_overdue(&self, now: Duration) -> bool {
        now > self.began + TIMEOUT
    }

    pub fn may_ask(&self, now: Duration) -> bool {
        now >= self.next_question
    }

    /// Which of these seats must yet answer, and a question of what time or later.
    pub fn awaited(&self, others: Seats) -> (Seats, Duration) {
        (others.minus(self.answered), self.since)
    }

    /// The seat had come to `turn` and had `seen`, when it got the question that was sent at `asked`.
    pub fn note_answer(&mut self, now: Duration, seat: Seat, asked: Duration, turn: u64, seen: &Seen) {
        if asked < self.since {
            return;
        }
        if turn < self.turn {
            // It may have the edits, but has not agreed on them. It is asked again.
            (self.since, self.next_question) = (now, now + now.saturating_sub(self.began));
        } else {
            self.stable = self.stable.meet(seen);
            self.answered = self.answered.with(seat);
        }
    }

    /// The edits that may be retired, once all these seats have answered.
    pub fn agreed_by_all(&self, others: Seats) -> Option<&Seen> {
        self.answered.covers(others).then_some(&self.stable)
    }
}

#[cfg(test)]
mod tests {
    use trellis_lattice::{Dot, Origin};

    use super::*;

    const TURN: u64 = 7;

    fn edits(number: u64) -> Seen {
        Seen::from_iter([Dot { origin: Origin(1), number }])
    }

    fn at(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    #[test]
    fn only_what_every_seat_has_is_retired_and_only_when_every_seat_has_said_so() {
        let (mut retiring, others) = (Retiring::new(at(100), TURN, edits(5)), Seats::first(3));
        retiring.note_answer(at(150), Seat(0), at(100), TURN, &edits(9));
        retiring.note_answer(at(150), Seat(1), at(101), TURN + 1, &edits(4));
        assert_eq!(retiring.agreed_by_all(others), None);
        assert_eq!(retiring.awaited(others), (Seats::NONE.with(Seat(2)), at(100)));
        retiring.note_answer(at(150), Seat(2), at(100), TURN, &edits(5));
        assert_eq!(retiring.agreed_by_all(others), Some(&edits(4)));
    }

    /// Catches `retire-what-not-all-have`.
    #[test]
    fn a_seat_that_has_the_edits_and_lacks_the_turn_is_asked_again() {
        let (mut retiring, others) = (Retiring::new(at(100), TURN, edits(5)), Seats::first(1));
        retiring.note_answer(at(150), Seat(0), at(100), TURN - 1, &edits(5));
        assert_eq!(retiring.awaited(others), (others, at(150)));
        assert_eq!([199, 200].map(|now| retiring.may_ask(at(now))), [false, true]);
        retiring.note_answer(at(160), Seat(0), at(149), TURN, &edits(5));
        assert_eq!(retiring.agreed_by_all(others), None, "that was an earlier question");
        retiring.note_answer(at(200), Seat(0), at(150), TURN, &edits(5));
        assert_eq!(retiring.agreed_by_all(others), Some(&edits(5)));
        assert_eq!([2100, 2101].map(|now| retiring.is_overdue(at(now))), [false, true]);
    }
}
