//! The ledgers of all the sides that one thread has touched, and the way from an answer to its ledger.

use std::time::Instant;

use foldhash::{HashMap, HashMapExt};
use trellis_api::response::Answer;
use trellis_api::{ErrorCode, Member};
use trellis_client::{CallExt, Error, Finished};

use super::UnderWay;
use super::demanded::Taken;
use super::sources::{Credited, Sources};
use crate::feed::Receipt;
use crate::ledger::{Checks, Decreases, Ending, Heard, Intent, Ledger, Listing, Manner, Ticket, Trace};
use crate::plan::Plan;
use crate::population::{Population, Side};
use crate::scene::Scene;
use crate::seats::Handovers;
use crate::threads::Thread;

/// Each failure on a hot list would otherwise hold up the thread.
const MAX_EDITS_LOOKED_AT: usize = 4096;

pub struct Books {
    pub thread: Thread,
    pub ledgers: Vec<Ledger>,
    pub by_side: HashMap<Side, u32>,
    pub checks: Checks,
    /// Of the checkouts that were won, if the feed is read.
    pub receipts: Option<Vec<Receipt>>,
    earlier_runs: u32,
    decreases: Decreases,
    is_healthy: bool,
    start: Instant,
    sources: Sources,
}

impl Books {
    /// Growing a table of millions would hold up the thread's calls, so it starts at its `expected` size.
    pub(super) fn new(scene: &Scene, thread: Thread, expected: usize) -> Self {
        let (earlier_runs, is_healthy, sources) =
            (scene.timing.earlier_runs, scene.is_healthy(), Sources::new(scene));
        let (ledgers, by_side) = (Vec::with_capacity(expected), HashMap::with_capacity(expected));
        let receipts = scene.plan.scenario.feed.as_ref().map(|_| Vec::new());
        let mut checks = Checks::default();
        checks.trace = Trace::new(scene.plan.scenario.regions.iter().map(|it| it.name.clone()).collect());
        Self {
            thread,
            ledgers,
            by_side,
            checks,
            receipts,
            earlier_runs,
            decreases: scene.decreases,
            is_healthy,
            start: scene.timing.start,
            sources,
        }
    }

    pub fn open(&mut self, population: &Population, side: Side) -> u32 {
        *self.by_side.entry(side).or_insert_with(|| {
            let ledger = Ledger::new(population, side, self.earlier_runs).where_decreases(self.decreases);
            self.ledgers.push(ledger.while_shards_can_move(self.sources.shards_can_move));
            self.ledgers.len() as u32 - 1
        })
    }

    pub fn ledger(&mut self, index: u32) -> &mut Ledger {
        &mut self.ledgers[index as usize]
    }

    /// The latest edits of this call's ledger that any of these nodes has answered.
    pub(super) fn taken<'a>(&self, call: &UnderWay, nodes: &[&'a Member]) -> Vec<Taken<'a>> {
        let edits = self.checks.trace.edits_of(&self.ledgers[call.ledger as usize]).take(MAX_EDITS_LOOKED_AT);
        let taken = edits.filter_map(|(at, source, session)| {
            let by = nodes.iter().find(|node| self.sources.is_from(source, node))?;
            Some(Taken { by, at: self.start + at, is_own: session == call.ticket.session })
        });
        taken.collect()
    }

    /// Takes back what rested on nodes that have turned out to be passing calls on.
    pub(super) fn allow_for(&mut self, handovers: &Handovers) {
        let news = handovers.after(self.sources.handovers_known);
        if !news.is_empty() {
            for edit in self.sources.learn(&news) {
                self.ledgers[edit.ledger as usize].doubt_source(edit.serial, edit.relied_on_replica);
            }
        }
    }

    /// To be called once all handovers are known.
    pub fn close(&mut self, handovers: &Handovers) {
        self.allow_for(handovers);
        self.sources.objections().for_each(|what| self.checks.violations.note(format_args!("{what}")));
    }

    /// `listing` is that of a read's answer.
    pub(super) fn enter(
        &mut self,
        plan: &Plan,
        finished: &Finished<UnderWay>,
        listing: Option<&Listing>,
        now: Instant,
    ) {
        let Finished {
            context: UnderWay { ledger: index, ticket, .. }, call, result, repeated, node, ..
        } = finished;
        self.checks.trace.now = now.saturating_duration_since(self.start);
        let answer = match result {
            Ok(answer) => answer,
            Err(error) => return self.failed(*index, ticket, error),
        };
        let node = node.as_ref().expect("an answer comes from a node");
        let (seat, source) = self.sources.of(plan, call.list(), node, now);
        let (ledger, checks) = (&mut self.ledgers[*index as usize], &mut self.checks);
        ledger.allow_for(&plan.lost_disks, self.sources.identify(plan, node).1);
        let echoes = |id: &str, token: &str| call.id() == Some(id) && !token.is_empty();
        match answer {
            Answer::Shown(shown)
                if ticket.intent == Intent::Read && !shown.token.is_empty() && listing.is_some() =>
            {
                listing.iter().for_each(|list| ledger.shown(ticket, list, Heard::Replica(source), checks));
                checks.unless_passed_on.drain(..).for_each(|what| self.sources.hold(seat, now, what));
            }
            Answer::Edited(edited) if call.is_edit() && echoes(&edited.id, &edited.token) => {
                let refresher =
                    finished.refreshed_by.as_ref().map(|it| self.sources.of(plan, call.list(), it, now));
                let manner = Manner { repeated: *repeated, refreshed_by: refresher.map(|it| it.1) };
                checks.trace.note(ledger, ticket, Ending::Edited(source, manner));
                let relied_on_replica = ledger.edited(ticket, source, manner);
                if let (Intent::Edit { serial, .. }, true) = (ticket.intent, self.sources.shards_can_move) {
                    let relied_on = refresher.map(|it| it.0).filter(|it| relied_on_replica && *it != seat);
                    for seat in relied_on.into_iter().chain([seat]) {
                        self.sources.credit(Credited {
                            seat,
                            at: now,
                            ledger: *index,
                            serial,
                            relied_on_replica,
                        });
                    }
                }
            }
            Answer::Decided(decided) if echoes(&decided.id, &decided.token) => {
                let heard = decided
                    .unheard
                    .iter()
                    .filter_map(|name| plan.region_named(name))
                    .fold(u8::MAX, |heard, region| heard & !(1 << region));
                let position = decided.outcome.as_ref().map_or(0, |it| it.position as u32);
                checks.trace.note(
                    ledger,
                    ticket,
                    Ending::Decided { at: source, position, heard, repeated: *repeated },
                );
                ledger.decided(ticket, decided, Heard::Regions(heard), checks);
                if let Some(receipts) = &mut self.receipts {
                    let won = decided.outcome.iter().filter(|outcome| outcome.receipt.is_some());
                    receipts.extend(won.map(|outcome| Receipt::new(ledger.side.household, outcome)));
                }
            }
            _ => {
                ledger.violated(checks, format_args!("{call:?} cannot be answered with {answer:?}"));
                ledger.failed(ticket, true);
            }
        }
    }

    fn failed(&mut self, ledger: u32, ticket: &Ticket, error: &Error) {
        let ledger = &mut self.ledgers[ledger as usize];
        if matches!(
            error.code(),
            ErrorCode::Invalid | ErrorCode::IdReused | ErrorCode::IdExpired | ErrorCode::StaleToken
        ) {
            ledger.violated(&mut self.checks, format_args!("a sound request was refused with {error}"));
        } else if self.is_healthy && error.code() == ErrorCode::NoMajority {
            ledger.violated(&mut self.checks, format_args!("a healthy cluster said {error}"));
        }
        let in_doubt = matches!(error, Error::Unknown { .. });
        self.checks.trace.note(ledger, ticket, if in_doubt { Ending::InDoubt } else { Ending::Refused });
        ledger.failed(ticket, in_doubt);
    }
}
