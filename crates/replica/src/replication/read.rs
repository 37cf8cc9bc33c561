//! Reads: from `merged`, at once, unless the token is ahead or the [gate](crate::recovery::gate) objects.

use std::time::Duration;

use trellis_lattice::{Object, Point};

use crate::claims::lookup::{Barrier, Passed};
use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::recovery::gate::{Need, Passage};
use crate::{Answer, Refusal, RequestId, Seats};

/// How long a request waits for a peer that seems to be in reach, beyond the round trip.
const PATIENCE: Duration = Duration::from_millis(2000);
/// For peers that have yet to be found after a start. A refusal is promised within a second.
pub const GREETING_PATIENCE: Duration = Duration::from_millis(700);

pub struct Reader {
    caller: Caller,
    wants: Wants,
}

#[derive(Clone, Copy)]
pub enum Wants {
    View,
    Nothing,
    Outcome(RequestId, Option<Passed>),
}

impl<O: Object> Visit<'_, O> {
    pub fn read(&mut self, caller: Caller, wants: Wants) {
        let mut reader = Reader { caller, wants };
        if self.try_read(&mut reader) {
            return;
        }
        if self.slot.busy().readers.len() < self.cx.settings.limits.waiters {
            self.slot.busy().readers.push(reader);
        } else {
            self.refuse(&reader.caller, Refusal::Overloaded);
        }
    }

    pub fn advance_readers(&mut self) {
        let mut readers = std::mem::take(&mut self.slot.busy().readers);
        readers.retain_mut(|reader| !self.try_read(reader));
        self.slot.busy().readers.append(&mut readers);
    }

    pub fn refuse_readers(&mut self, refusal: Refusal) {
        for reader in std::mem::take(&mut self.slot.busy().readers) {
            self.refuse(&reader.caller, refusal);
        }
    }

    /// Answers if it can, and otherwise asks for what it lacks.
    fn try_read(&mut self, Reader { caller, wants }: &mut Reader) -> bool {
        let answer = match wants {
            _ if self.replica.tenancy.seat.is_none() => Some(Answer::Refused(Refusal::NotHere)),
            Wants::View => match self.try_view(caller) {
                Some(Answer::Refused(Refusal::Behind))
                    if self.gate(Need::Turn(caller.token.frontier.turn)) == Passage::Unverified =>
                {
                    self.ask_barrier(caller.clone(), Barrier::for_token(Refusal::Behind));
                    return true;
                }
                answer => answer,
            },
            Wants::Nothing => match self.gate(Need::Read(caller)) {
                Passage::Go | Passage::Unverified => {
                    let view = crate::View { position: self.slot.head.position, bytes: Default::default() };
                    Some(Answer::Shown {
                        token: Default::default(),
                        view,
                        unverified: false,
                        unheard: Seats::NONE,
                    })
                }
                Passage::Wait => None,
                Passage::Refuse(refusal) => Some(Answer::Refused(refusal)),
            },
            Wants::Outcome(id, barrier) => match self.look_up(caller, *id, *barrier) {
                true => return true,
                false => None,
            },
        };

        let late = || (self.cx.now() >= caller.deadline()).then_some(Answer::Refused(Refusal::TimedOut));
        answer.or_else(late).map(|answer| self.answer(caller, answer)).is_some()
    }

    /// An answer that shows the object takes the caller's token.
    pub fn try_view(&mut self, caller: &mut Caller) -> Option<Answer> {
        match self.gate(Need::Read(caller)) {
            Passage::Go => self.show(caller, false),
            Passage::Unverified => self.show(caller, true),
            Passage::Wait => None,
            Passage::Refuse(refusal) => Some(Answer::Refused(refusal)),
        }
    }

    /// None if the read must wait for the next turn of grown views.
    pub fn show(&mut self, caller: &mut Caller, unverified: bool) -> Option<Answer> {
        let view = self.view_for(caller.view_bytes, Point::Merged)?;
        let mut token = std::mem::take(&mut caller.token);
        self.show_merged_to(&mut token);
        Some(Answer::Shown { token, view, unverified, unheard: Seats::NONE })
    }

    /// Fetches the object from every peer in reach. When that is over, says which of them answered.
    pub fn hear_all_in_reach(&mut self, caller: &Caller) -> Option<Seats> {
        let in_reach = self.replica.peers_in_reach(self.cx);
        let heard = self.hear_from(in_reach, caller.arrived);
        self.when_all_are_heard(caller, in_reach, heard)
    }

    pub fn when_all_are_heard(&self, caller: &Caller, in_reach: Seats, heard: Seats) -> Option<Seats> {
        let may_yet_come = self.may_yet_meet_peers() && self.cx.since(caller.arrived) < GREETING_PATIENCE;
        (heard.covers(in_reach) && !may_yet_come || self.has_waited_for_peers(caller)).then_some(heard)
    }

    pub fn may_yet_meet_peers(&self) -> bool {
        self.cx.is_greeting() && self.replica.peers_in_reach(self.cx) != self.replica.tenancy.others()
    }

    pub fn has_waited_for_peers(&self, caller: &Caller) -> bool {
        let patience = PATIENCE + self.replica.round_trip(self.cx, self.replica.peers_in_reach(self.cx));
        self.cx.now() >= caller.deadline().min(caller.arrived + patience)
    }
}
