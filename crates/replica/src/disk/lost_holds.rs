//! Holds that a hole in the log has taken.
//!
//! A claim that was decided in one round trip is, for a moment, nowhere but in its witnesses' holds. If holes take all
//! of those, no Raft log shows that anything is missing, and the item would get a second winner. So whenever a replica
//! notes how far its Raft log has come, it also names what it holds. A start that finds a name without its hold tells
//! its peers, and the shard waits for an operator if every witness of some offer says so.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::record::Record;
use crate::host::context::Context;
use crate::order::offer::Attempt;
use crate::replica::Replica;
use crate::{Seat, Seats};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldName {
    attempt: Attempt,
    witnesses: Seats,
}

/// What one seat knows of the holds that its disk has lost.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LostHolds {
    names: Vec<HoldName>,
    /// It may have lost others too, and has only these.
    survivors: Option<Vec<Attempt>>,
}

impl LostHolds {
    fn may_include(&self, name: &HoldName) -> bool {
        self.names.contains(name) || self.survivors.as_ref().is_some_and(|it| !it.contains(&name.attempt))
    }
}

/// Whether some offer is on no disk any more, though all its witnesses may have held it.
pub fn is_any_lost_everywhere(answers: &[(Seat, &LostHolds)]) -> bool {
    answers.iter().flat_map(|(_, lost)| &lost.names).any(|name| {
        let losers = answers.iter().filter(|(_, lost)| lost.may_include(name));
        losers.map(|(seat, _)| *seat).collect::<Seats>().covers(name.witnesses)
    })
}

impl Replica {
    /// Those that it holds, and those that it has lost and not yet made up for. None if there are none.
    pub(super) fn hold_names(&self) -> Option<Record<'static>> {
        let held = self.holds.iter().map(|it| HoldName { attempt: it.attempt(), witnesses: it.witnesses });
        let names: Vec<_> = held.chain(self.unredeemed_holds().iter().copied()).collect();
        (!names.is_empty()).then_some(Record::Holding(names))
    }

    /// Rejoining makes up for them, from the peers' holds or on an operator's word.
    fn unredeemed_holds(&self) -> &[HoldName] {
        if self.is_rejoined() { &[] } else { &self.checkpoints.salvage.lost_holds }
    }

    /// No checkpoint keeps their names, and the log is about to let go of the last generation.
    pub(super) fn log_lost_holds_again(&mut self, cx: &mut Context) {
        if self.is_rejoined() {
            self.checkpoints.salvage.lost_holds.clear();
        } else if !self.unredeemed_holds().is_empty() {
            self.write(cx, &Record::Holding(self.unredeemed_holds().to_vec()));
        }
    }

    /// Start-up: these were held at this point of the log.
    pub(super) fn note_holding(&mut self, generation: u64, mut names: Vec<HoldName>) {
        // A checkpoint has the holds of a later moment.
        if self.has_met_a_hole() && generation >= self.checkpoints.stored {
            let held: BTreeSet<_> = self.holds.iter().map(|offer| offer.attempt()).collect();
            names.retain(|name| !held.contains(&name.attempt));
            self.checkpoints.salvage.lost_holds = names;
        }
    }

    pub fn lost_holds(&self) -> LostHolds {
        let disk = self.standing.disk;
        let cannot_tell = !self.is_rejoined() && (disk.is_open_ended || !disk.founded);
        if !cannot_tell && self.unredeemed_holds().is_empty() {
            return LostHolds::default();
        }
        // An entry does as well as the hold, since no log that lacks it gets a vote.
        let entries = self.fragments.entries_beside(self.group.log());
        let recorded = entries.flat_map(|entry| entry.operations).map(|operation| operation.attempt);
        let survivors: BTreeSet<_> = recorded.chain(self.holds.iter().map(|offer| offer.attempt())).collect();
        let names = self.unredeemed_holds().iter().filter(|name| !survivors.contains(&name.attempt));
        LostHolds {
            names: names.copied().collect(),
            survivors: cannot_tell.then(|| survivors.into_iter().collect()),
        }
    }
}

#[test]
fn an_offer_is_lost_only_if_no_witness_has_it_or_can_tell_that_it_never_had() {
    let name = HoldName { attempt: Attempt(1), witnesses: Seats::first(4) };
    let with_fourth = |fourth: LostHolds| {
        let (lost, sound) = (LostHolds { names: vec![name], survivors: None }, LostHolds::default());
        is_any_lost_everywhere(&Vec::from_iter((0..).map(Seat).zip([&lost, &lost, &lost, &fourth, &sound])))
    };
    assert!(with_fourth(LostHolds { names: vec![name], survivors: None }));
    assert!(with_fourth(LostHolds { names: Vec::new(), survivors: Some(Vec::new()) }));
    assert!(!with_fourth(LostHolds { names: Vec::new(), survivors: Some(vec![Attempt(1)]) }));
    assert!(!with_fourth(LostHolds::default()));
}
