//! The leader's ruling on a tentative entry, once the gathers of its operations have ended.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use trellis_lattice::{Key, Object, Seen};

use super::entry::{Command, Entry};
use super::lead::{Desk, Patience, Tally};
use super::offer::Attempt;
use crate::Seats;
use crate::object::edit_ids::EditId;
use crate::object::visit::Visit;

#[derive(Debug, Serialize, Deserialize)]
pub struct Ruling {
    pub key: Key,
    /// Of the tentative entry.
    pub index: u64,
    /// For each of its operations.
    pub unheard: SmallVec<[Seats; 1]>,
    /// A later delta and its ids. Without one, the entry stands.
    pub amendment: Option<(Bytes, Vec<EditId>)>,
}

impl Ruling {
    pub fn decide(self, entry: &mut Entry) {
        entry.tentative = false;
        for (operation, unheard) in entry.operations.iter_mut().zip(self.unheard) {
            operation.unheard = unheard;
        }
        if let Some((delta, ids)) = self.amendment {
            entry.delta = delta;
            entry.ids.extend(ids);
        }
    }
}

/// What the leader keeps of an entry until it has ruled.
pub struct Tentative {
    pub index: u64,
    /// The edits that it carries.
    pub seen: Seen,
    /// Those of its operations, in order.
    pub attempts: SmallVec<[Attempt; 1]>,
}

impl<O: Object> Visit<'_, O> {
    /// Rules on as many entries as it can, in the order of their turns.
    pub fn rule(&mut self, desk: &mut Desk, patience: Patience) {
        while let Some(ruling) = desk.tentative.front().and_then(|next| self.ruling(desk, next, patience)) {
            for attempt in desk.tentative.pop_front().expect("just seen").attempts {
                desk.tallies.remove(&attempt);
            }
            let amends = ruling.amendment.is_some();
            let counters = &mut self.cx.counters;
            *(if amends { &mut counters.slow_unseen_edit } else { &mut counters.ordered_fast }) +=
                ruling.unheard.len() as u64;
            desk.has_amended |= amends;
            self.replica.propose(self.cx, &Command::Rule(ruling), amends);
        }
    }

    fn ruling(&mut self, desk: &Desk, entry: &Tentative, patience: Patience) -> Option<Ruling> {
        let (mut unheard, mut stands, mut cut_short) = (SmallVec::new(), true, 0);
        for attempt in &entry.attempts {
            let tally: &Tally = &desk.tallies[attempt];
            let offer = tally.offer.as_ref().expect("proposed from its offer");
            let heard = self.gather(tally, offer, patience)?;
            stands &=
                tally.unseen.iter().all(|(seat, unseen, _)| !heard.has(*seat) || entry.seen.covers(unseen));
            cut_short += u64::from(!heard.covers(offer.witnesses));
            unheard.push(offer.unheard(self.replica.tenancy.seats(), heard));
        }
        if stands && entry.index > self.replica.group.dispatched {
            return None;
        }
        self.cx.counters.gathers_cut_short += cut_short;
        let amendment = (!stands).then(|| self.unagreed());
        Some(Ruling { key: self.slot.key.clone(), index: entry.index, unheard, amendment })
    }
}
