//! Asking the peers how far an object has come with them, without asking for the object.
//!
//! A session whose edits are stranded in a dark region sends a token that nobody can cover, with every request.
//! Each must still find out whether some peer has those edits. A fetch would bring back everything else that is new
//! there, from every peer, each time. A survey costs a version vector, and shows whom to fetch from.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_lattice::{Object, Origin, Point};
use trellis_mesh::{Lane, NodeId};

use crate::message::Message;
use crate::object::visit::Visit;
use crate::{Frontier, Seat, Seats};

/// However many requests wait on an object, its peers are surveyed at most this often.
const MIN_INTERVAL: Duration = Duration::from_millis(50);
/// Beyond two round trips.
const RESEND_AFTER: Duration = Duration::from_millis(250);

/// Comes back with the answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Question {
    asker: Origin,
    sent: Duration,
}

#[derive(Default)]
pub struct Survey {
    last_sent: Option<Duration>,
    /// Each seat's latest answer, with the time at which the question was sent.
    answers: Vec<(Seat, Duration, Frontier)>,
}

impl Survey {
    fn answers_since(&self, since: Duration) -> impl Iterator<Item = (Seat, &Frontier)> {
        self.answers.iter().filter(move |(_, sent, _)| *sent >= since).map(|(seat, _, it)| (*seat, it))
    }
}

impl<O: Object> Visit<'_, O> {
    /// Like [`hear_from`](Self::hear_from), but only as to what `session` has and this replica lacks.
    pub fn survey(&mut self, seats: Seats, since: Duration, session: &Frontier) -> Seats {
        let (now, timeout) = (self.cx.now(), RESEND_AFTER + 2 * self.replica.round_trip(self.cx, seats));
        let mut survey = std::mem::take(&mut self.slot.busy().survey);
        let answered: Seats = survey.answers_since(since).map(|(seat, _)| seat).collect();
        let is_due = |sent| now >= sent + if sent < since { MIN_INTERVAL } else { timeout };
        if !answered.covers(seats) && survey.last_sent.is_none_or(is_due) {
            survey.last_sent = Some(now);
            let question = Question { asker: self.replica.origin, sent: now };
            self.cx.counters.surveys += 1;
            self.replica.tell(self.cx, seats, &Message::Survey(self.slot.key.clone(), question));
        }
        let helpful = survey.answers_since(since).filter(|(_, theirs)| self.would_help(theirs, session));
        let helpful: Seats = helpful.map(|(seat, _)| seat).collect();
        self.slot.busy().survey = survey;
        answered.minus(helpful).or(self.hear_from(helpful, since))
    }

    fn would_help(&self, theirs: &Frontier, session: &Frontier) -> bool {
        // A peer that has retired more origins may have a dot without showing it.
        theirs.seen.retirements() > self.slot.seen().retirements()
            || theirs.turn.min(session.turn) > self.slot.head.turn
            || session.seen.iter().any(|dot| theirs.seen.has(dot) && !self.has(dot))
    }

    pub fn on_survey(&mut self, from: NodeId, question: Question) {
        let answer = Message::Surveyed(self.slot.key.clone(), question, self.slot.frontier(Point::Merged));
        self.replica.send(self.cx, from, Lane::Order, &answer);
    }

    pub fn on_surveyed(&mut self, seat: Seat, Question { asker, sent }: Question, frontier: Frontier) {
        let Some(busy) = self.slot.busy.as_mut().filter(|_| asker == self.replica.origin) else { return };
        let answers = &mut busy.survey.answers;
        answers.retain(|(other, earlier, _)| *other != seat || *earlier > sent);
        if answers.iter().all(|(other, ..)| *other != seat) {
            answers.push((seat, sent, frontier));
        }
    }
}
