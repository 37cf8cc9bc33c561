//! Holds that a hole in the log has taken.
//!
//! A claim that was decided in one round trip is, for a moment, nowhere but in its witnesses' holds. If holes take all
//! of those, no Raft log shows that anything is missing, and the item would get a second winner. So whenever a replica
//! notes how far its Raft log has come, it also names what it holds. A start that finds a name without its hold tells
//! its peers, and the shard waits for an operator if no disk has the offer and no witness can rule out that it was decided.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::record::Record;
use crate::host::context::Context;
use crate::life::doubt::may_be_lost;
use crate::order::offer::Attempt;
use crate::replica::Replica;
use crate::{Seat, Seats};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldName {
    attempt: Attempt,
    witnesses: Seats,
}

/// What it means that a seat has neither an offer nor its name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Denial {
    /// It has rejoined, so the offer was not decided, or is in Raft's log.
    #[default]
    Certain,
    /// The same, unless its disk is an old one.
    Restarted,
    /// Its log has a hole that no note follows, or it is not known to have been a full member.
    Unsure,
    /// Its disk has nothing of the seat's past.
    Empty,
}

/// What one seat knows of the holds that disks have lost.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LostHolds {
    /// Those that its own has lost.
    names: Vec<HoldName>,
    /// All that it still has, as holds or in entries. Left empty while it has heard of no loss.
    survivors: Vec<Attempt>,
    denial: Denial,
}

/// Whether some offer is on no disk any more, though all its witnesses may have held it. See [`may_be_lost`].
pub fn is_any_lost_everywhere(answers: &[(Seat, &LostHolds)], outrun: Seats) -> bool {
    let seats = |test: &dyn Fn(&LostHolds) -> bool| -> Seats {
        answers.iter().filter(|(_, it)| test(it)).map(|(seat, _)| *seat).collect()
    };
    answers.iter().flat_map(|(_, lost)| &lost.names).any(|name| {
        let witnesses = name.witnesses;
        let bereft =
            seats(&|it| it.names.contains(name) || it.denial == Denial::Empty).or(outrun).and(witnesses);
        let harmed = seats(&|it| it.denial == Denial::Unsure).and(witnesses).or(bereft);
        // Every power cut leaves offers that only their askers hold. So one loss alone casts no doubt on a witness's word.
        (harmed == witnesses || bereft.len() > 1 && may_be_lost(harmed.len(), witnesses.len()))
            && seats(&|it| it.denial == Denial::Certain).and(witnesses).is_empty()
            && seats(&|it| it.survivors.contains(&name.attempt)).is_empty()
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
        if self.is_rejoined() {
            return LostHolds::default();
        }
        let disk = self.standing.disk;
        let denial = if disk.founded && !disk.is_open_ended {
            Denial::Restarted
        } else if disk.founded || disk.forgot.is_some() || self.has_entries() {
            Denial::Unsure
        } else {
            Denial::Empty
        };
        if self.unredeemed_holds().is_empty()
            && self.standing.peers_lost_holds().all(|it| it.names.is_empty())
        {
            return LostHolds { denial, ..LostHolds::default() };
        }
        // An entry does as well as the hold, since no log that lacks it gets a vote.
        let entries = self.fragments.entries_beside(self.group.log());
        let recorded = entries.flat_map(|entry| entry.operations).map(|operation| operation.attempt);
        let survivors: BTreeSet<_> = recorded.chain(self.holds.iter().map(|offer| offer.attempt())).collect();
        let names = self.unredeemed_holds().iter().filter(|name| !survivors.contains(&name.attempt));
        LostHolds { names: names.copied().collect(), survivors: survivors.into_iter().collect(), denial }
    }

    pub fn has_lost_holds(&self) -> bool {
        !self.lost_holds().names.is_empty()
    }
}

#[test]
fn an_offer_is_lost_if_no_disk_has_it_and_at_most_one_restarted_witness_denies_it() {
    let name = HoldName { attempt: Attempt(1), witnesses: Seats::first(4) };
    let silent = |denial| LostHolds { denial, ..LostHolds::default() };
    let (sound, restarted, empty) =
        (&silent(Denial::Certain), &silent(Denial::Restarted), &silent(Denial::Empty));
    let unsure = &silent(Denial::Unsure);
    let lost = &LostHolds { names: vec![name], ..restarted.clone() };
    let has_it = &LostHolds { survivors: vec![Attempt(1)], ..restarted.clone() };
    let is_lost = |all: [&LostHolds; 5], outrun| {
        is_any_lost_everywhere(&Vec::from_iter((0..).map(Seat).zip(all)), outrun)
    };
    for (all, expected) in [
        ([lost, lost, lost, lost, sound], true),
        ([lost, empty, lost, empty, sound], true),
        ([lost, empty, lost, restarted, sound], true),
        ([lost, lost, unsure, restarted, sound], true),
        ([lost, unsure, unsure, unsure, sound], true),
        ([lost, unsure, unsure, restarted, sound], false),
        ([lost, lost, lost, sound, sound], false),
        ([lost, lost, lost, has_it, sound], false),
        ([lost, lost, lost, lost, has_it], false),
        ([lost, lost, restarted, restarted, empty], false),
    ] {
        assert_eq!(is_lost(all, Seats::NONE), expected, "{all:?}");
    }
    assert!(is_lost([restarted, lost, lost, restarted, sound], Seats::first(1)));
}
