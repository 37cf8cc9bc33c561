//! The ledgers of all the sides that one thread has touched, and the way from an answer to its ledger.

use foldhash::{HashMap, HashMapExt};
use trellis_api::response::Answer;
use trellis_api::{ErrorCode, shard_of};
use trellis_client::{CallExt, Error, Finished};

use super::UnderWay;
use crate::ledger::{Checks, Heard, Intent, Ledger, Ticket};
use crate::plan::Plan;
use crate::population::{Population, Side};

pub struct Books {
    pub ledgers: Vec<Ledger>,
    pub by_side: HashMap<Side, u32>,
    pub checks: Checks,
    earlier_runs: u32,
    orphaned_seats: Vec<u8>,
}

impl Books {
    /// Growing a table of millions would hold up the thread's calls, so it starts at its `expected` size.
    pub fn new(earlier_runs: u32, expected: usize, orphaned_seats: Vec<u8>) -> Self {
        let (ledgers, by_side) = (Vec::with_capacity(expected), HashMap::with_capacity(expected));
        Self { ledgers, by_side, checks: Checks::default(), earlier_runs, orphaned_seats }
    }

    pub fn open(&mut self, population: &Population, side: Side) -> u32 {
        *self.by_side.entry(side).or_insert_with(|| {
            self.ledgers.push(Ledger::new(population, side, self.earlier_runs));
            self.ledgers.len() as u32 - 1
        })
    }

    pub fn ledger(&mut self, index: u32) -> &mut Ledger {
        &mut self.ledgers[index as usize]
    }

    pub(super) fn enter(&mut self, plan: &Plan, finished: &Finished<UnderWay>) {
        let Finished { context: UnderWay { ledger, ticket, .. }, call, result, repeated, node } = finished;
        let answer = match result {
            Ok(answer) => answer,
            Err(error) => return self.failed(*ledger, ticket, error),
        };
        // A region whose replica is replaced does not answer for all that it took. In the end it must.
        let orphaned = match self.orphaned_seats.len() as u32 {
            0 => 0,
            shards => self.orphaned_seats[shard_of(call.list(), shards) as usize],
        };
        let (region, repeated) = (plan.region_of(node.as_deref()), *repeated);
        let (ledger, checks) = (&mut self.ledgers[*ledger as usize], &mut self.checks);
        ledger.allow_for(&plan.lost_disks, region);
        let region = region.filter(|region| orphaned & 1 << region == 0);
        let echoes = |id: &str, token: &str| call.id() == Some(id) && !token.is_empty();
        match answer {
            Answer::Shown(shown)
                if ticket.intent == Intent::Read && !shown.token.is_empty() && shown.list.is_some() =>
            {
                shown.list.iter().for_each(|list| ledger.shown(ticket, list, Heard::only(region), checks));
            }
            Answer::Edited(edited) if call.is_edit() && echoes(&edited.id, &edited.token) => {
                ledger.edited(ticket, region, repeated);
            }
            Answer::Decided(decided) if echoes(&decided.id, &decided.token) => {
                // On a repeated request, `unheard` need not be that of the attempt that took effect.
                let all = if repeated { Heard::NONE } else { Heard::ALL };
                let heard = decided
                    .unheard
                    .iter()
                    .filter_map(|name| plan.region_named(name))
                    .fold(all, Heard::without);
                ledger.decided(ticket, decided, heard, checks);
            }
            _ => {
                ledger.violated(checks, format_args!("{call:?} cannot be answered with {answer:?}"));
                ledger.failed(ticket, true);
            }
        }
    }

    fn failed(&mut self, ledger: u32, ticket: &Ticket, error: &Error) {
        let ledger = &mut self.ledgers[ledger as usize];
        if matches!(error.code(), ErrorCode::Invalid | ErrorCode::IdReused | ErrorCode::IdExpired) {
            ledger.violated(&mut self.checks, format_args!("a sound request was refused with {error}"));
        }
        ledger.failed(ticket, matches!(error, Error::Unknown { .. }));
    }
}
