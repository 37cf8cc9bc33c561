//! What a thread does about calls that a fault has stopped: it rescues their sessions, and judges the failures that remain.

use std::time::Duration;

use trellis_api::request::Call;
use trellis_api::{ChangeRequest, ErrorCode};
use trellis_client::{CallExt, Error, Finished, Route, Submission};

use super::demanded::Failure;
use super::rescue::Rescue;
use super::{Caller, Traffic, UnderWay};
use crate::ledger::Intent;
use crate::nodes;

/// How far a call has come.
#[derive(Clone, Copy)]
pub enum Stage {
    First,
    /// This is not the call itself, but an edit that its rescue sends again.
    Copy {
        rescue: usize,
        number: u32,
    },
    Repeat {
        was_in_doubt: bool,
    },
}

pub struct Stranded {
    call: Finished<UnderWay>,
    /// To the region that refused it.
    route: Route,
    rescue: Rescue,
}

impl Traffic<'_> {
    /// Gives a call back if it has ended for good. `None` while a rescue goes on.
    pub(super) fn see_through(&mut self, mut finished: Finished<UnderWay>) -> Option<Finished<UnderWay>> {
        let is_stranded = |error: &Error| error.last().code() == ErrorCode::SessionUnreachable;
        match finished.context.stage {
            Stage::First if finished.result.as_ref().is_err_and(is_stranded) => self.begin_rescue(finished),
            Stage::First => Some(finished),
            Stage::Copy { rescue, number } => {
                self.stranded[rescue].rescue.copy_ended(number, finished.result);
                self.continue_rescue(rescue)
            }
            Stage::Repeat { was_in_doubt } => {
                finished.repeated |= was_in_doubt;
                Some(finished)
            }
        }
    }

    fn begin_rescue(&mut self, call: Finished<UnderWay>) -> Option<Finished<UnderWay>> {
        let Some(node) = self.pipeline.last_node_of(&call) else { return Some(call) };
        let route = Route::Near(node.region.as_str().into());
        let UnderWay { ledger, ticket, caller, planned, .. } = call.context;
        let edits = match caller {
            Caller::Session { slot, sent } => self.shoppers.edits_to_resend(slot, sent, &ticket),
            Caller::Race { number, step } => self.races.edits_to_resend(number, step),
        };
        if !edits.is_empty() {
            self.books.ledger(ledger).resends_edits_of(ticket.session);
        }
        for answered in &edits {
            if let Call::Change(change @ ChangeRequest { by: ..0, .. }) = &answered.edit {
                self.books.ledger(ledger).resends_decrease(&change.item, -change.by);
            }
        }
        self.tally.second(planned).rescues += 1;
        let rescue = Rescue::new(edits, call.call.token());
        let key = self.stranded.insert(Stranded { call, route, rescue });
        self.continue_rescue(key)
    }

    fn continue_rescue(&mut self, key: usize) -> Option<Finished<UnderWay>> {
        let Stranded { call: Finished { context, .. }, route, rescue } = &mut self.stranded[key];
        let (context, session) = (*context, self.session_prefix | u64::from(context.ticket.session));
        for (number, call) in rescue.next_copies() {
            let context = UnderWay { stage: Stage::Copy { rescue: key, number }, ..context };
            self.pipeline.submit(Submission { call, route: route.clone(), session }, context);
        }
        if rescue.has_copies_under_way() {
            return None;
        }
        let Stranded { call: stranded, route, rescue } = self.stranded.remove(key);
        let (token, was_in_doubt) = (rescue.token(), matches!(stranded.result, Err(Error::Unknown { .. })));
        if token.is_none() && !was_in_doubt {
            return Some(stranded);
        }
        let mut call = stranded.call;
        if let Some(token) = token {
            *call.token_mut() = token;
        }
        // Under a given id, the client could no longer call a refusal a refusal.
        call.id_mut().filter(|_| !was_in_doubt).into_iter().for_each(String::clear);
        let context = UnderWay { stage: Stage::Repeat { was_in_doubt }, ..context };
        self.pipeline.submit(Submission { call, route, session }, context);
        None
    }

    /// Whether the faults left the store no choice but this failure.
    pub(super) fn is_demanded(&self, call: &UnderWay, error: &Error, now: Duration) -> bool {
        let (code, ledger) = (error.last().code(), &self.books.ledgers[call.ledger as usize]);
        if !Failure::CODES.contains(&code) {
            return false;
        }
        let replicas = Vec::from_iter(nodes::replicas(self.scene.map, &ledger.list));
        let mut absences = self.scene.absences.during(self.start + call.planned..self.start + now);
        absences.retain(|absence| replicas.contains(&&absence.node));
        let region = |region: usize| self.plan.scenario.regions[region].name.as_str();
        let last_answers = match call.caller {
            Caller::Session { slot, .. } if !absences.is_empty() => {
                self.shoppers.last_answers(slot, &call.ticket)
            }
            _ => &[],
        };
        let last_answers = (0..self.plan.scenario.regions.len())
            .zip(last_answers)
            .filter_map(|(of, at)| Some((region(of), self.start + (*at)?)));
        let last_answers = Vec::from_iter(last_answers);
        let edits = if last_answers.is_empty() { Vec::new() } else { self.books.taken(call, &replicas) };
        let is_confined = self.plan.scenario.sessions.stay_in_region;
        let failure = Failure {
            code,
            is_read: call.ticket.intent == Intent::Read,
            absences: &absences,
            replicas: replicas.len(),
            confined_to: is_confined.then(|| region(ledger.side.region.into())),
            edits: &edits,
            last_answers: &last_answers,
        };
        failure.is_demanded()
    }
}
