//! How an object in a folder is related to the live one, as far as their heads, shards and clusters tell.
//!
//! An import goes by this. A claim that is too strong loses an edit or gives a second winner, and one that is too weak
//! only leaves an object in doubt.

use serde::{Deserialize, Serialize};
use trellis_format::{FORMAT_5, Format};
use trellis_lattice::import::{Erases, Kinship, Migration, Remembered};
use trellis_lattice::{Dot, Key, Seen};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::foreign::Foreign;
use crate::disk::backup::AFTER_A_LOSS;
use crate::gc::retired::Unspoken;
use crate::object::slot::Head;
use crate::recovery::lineage::lineage_of;
use crate::replica::Replica;

/// What a replica remembers of the origins that one object has retired.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Memory {
    unspoken: Seen,
    have: Seen,
    /// `have` goes on counting edits that are lost.
    pub has_lost_edits: bool,
}

impl Memory {
    pub fn of(replica: &Replica, key: &Key, unspoken: Option<&Unspoken>) -> Self {
        let unspoken = unspoken.map(|it| it.spelled_out(|id| replica.baselines.get(id))).unwrap_or_default();
        let have = if replica.damage.is_provisional(key) { Seen::default() } else { replica.streams.have() };
        Self { unspoken, has_lost_edits: !replica.losses.is_empty() || have.has(AFTER_A_LOSS), have }
    }

    pub fn dots(&self) -> usize {
        self.have.iter().len() + self.unspoken.iter().len()
    }

    pub fn note_retired(&mut self, dots: &Seen) {
        self.unspoken.join(&dots.iter().filter(Dot::is_edit).collect());
    }

    fn remembered(self, is_exact: bool) -> Remembered {
        let claimed: Seen = self.have.iter().chain(self.unspoken.iter()).collect();
        // A copy that came from a peer is given that peer's `have`.
        let beyond_have = self.unspoken.iter().filter(|dot| !self.have.has(*dot));
        let certain = if is_exact && !self.has_lost_edits { claimed.clone() } else { beyond_have.collect() };
        Remembered { certain, claimed }
    }
}

/// What the folder's cluster is to the live one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Descent {
    Same,
    /// The live one was restored from a backup of it.
    Parent,
    Child,
    /// Both were restored from backups of one cluster.
    Sibling,
    Unknown,
}

/// What the maps of the folder and of the cluster say of one shard of each.
#[derive(Clone, Copy, Debug)]
pub struct Relation {
    /// The same for all shards whose turns are one sequence.
    pub history: u64,
    /// The same for the live shard.
    pub own_history: u64,
    /// The live shard has that history.
    pub is_same_history: bool,
    pub descent: Descent,
    /// Whether each shard's `have` claims no edit of the other that an object lacks. After some restores it does.
    pub is_own_have_exact: bool,
    pub is_their_have_exact: bool,
    pub migration: Migration,
    /// See [`Kinship::counts_possible_repeats`].
    pub counts_possible_repeats: bool,
}

impl Relation {
    /// `stamp` is that of the live object's step at the folder's position, if it still has that outcome.
    pub(super) fn kinship(
        self,
        own: &Head,
        stamp: Option<u64>,
        memory: Memory,
        foreign: &Foreign,
        format: Format,
    ) -> Kinship {
        let theirs = &foreign.head;
        let is_one_sequence = self.is_same_history && lineage_of(own.turn) == lineage_of(theirs.turn);
        let has_their_turns = theirs.turn == 0 || is_one_sequence && theirs.turn <= own.turn;
        let is_earlier = own.position < theirs.position && self.has_folder_taken_steps_of(own, foreign);
        let is_level = (own.position, own.stamp) == (theirs.position, theirs.stamp);
        // After a restore, a repeat runs under the same id on another state. A restore by format 4 noted no position.
        let is_shared =
            stamp.map_or(theirs.position <= self.shared_by_restore(own, theirs), |it| it == theirs.stamp);
        let is_later = theirs.position < own.position
            && own.used_ids.surely_includes(&theirs.used_ids)
            && (self.descent == Descent::Same || is_shared);
        let has_their_steps = has_their_turns || theirs.position == 0 || is_level || is_later;
        let is_parting_noted = match self.descent {
            Descent::Parent => {
                own.restored_position() > 0 || self.is_own_have_exact && lineage_of(own.turn) == 0
            }
            descent => descent == Descent::Same,
        };
        let parted_at = if is_parting_noted { self.parted_at(own, theirs) } else { own.position };
        let is_erase_shared = theirs.erased <= own.erased.min(parted_at);
        let they_have_own_steps = own.position == 0 || is_level || is_earlier;
        Kinship {
            own: memory.remembered(self.is_own_have_exact),
            theirs: foreign.memory.clone().remembered(self.is_their_have_exact),
            history: xxh3_64_with_seed(foreign.key.as_bytes(), self.history),
            turn: theirs.turn,
            won: foreign.won.clone(),
            passed_micros: 0,
            may_have_released: foreign.last_release > if they_have_own_steps { own.position } else { 0 },
            has_their_turns,
            has_their_steps,
            they_have_own_steps,
            has_lost_turns: lineage_of(own.turn) > lineage_of(theirs.turn),
            erases: Erases {
                theirs: if has_their_steps || is_erase_shared { 0 } else { theirs.erased },
                own: own.erased,
                position: own.position,
                parted_at,
                own_history: self.own_history,
            },
            migration: self.migration,
            may_bequeath: format >= FORMAT_5,
            counts_possible_repeats: self.counts_possible_repeats,
        }
    }

    /// The live object's position when it left the folder's history, by a restore or a new lineage.
    pub(super) fn parted_at(self, own: &Head, theirs: &Head) -> u64 {
        let has_parted = self.descent != Descent::Same || lineage_of(own.turn) > lineage_of(theirs.turn);
        if has_parted { own.lineage_position } else { own.position }
    }

    /// Both clusters may have served at once, so that the folder's last step is the later says nothing by itself.
    fn has_folder_taken_steps_of(self, own: &Head, foreign: &Foreign) -> bool {
        let theirs = &foreign.head;
        if own.stamp >= theirs.stamp || !theirs.used_ids.may_include_newest_of(&own.used_ids) {
            return false;
        }
        match (foreign.steps.iter().find(|(position, _)| *position == own.position), self.descent) {
            (Some((_, stamp)), _) => *stamp == own.stamp,
            // It has one majority at a time.
            (None, Descent::Same) => true,
            (None, _) => own.position <= self.shared_by_restore(own, theirs),
        }
    }

    /// So many steps came to both from one history. Only the last restore is noted, so that tells nothing of an earlier cluster.
    pub(super) fn shared_by_restore(self, own: &Head, theirs: &Head) -> u64 {
        match self.descent {
            Descent::Parent => own.restored_position(),
            Descent::Child => theirs.restored_position(),
            Descent::Sibling => own.restored_position().min(theirs.restored_position()),
            Descent::Same | Descent::Unknown => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn head(ids: &[u64], delay: u64) -> Head {
        let mut head = Head { turn: ids.len() as u64, ..Head::default() };
        ids.iter().for_each(|it| {
            head.advance(crate::RequestId((u128::from(*it) << 80).to_be_bytes()), (it + delay) * 1000)
        });
        head
    }

    fn kinship(
        own: &Head,
        theirs: &[u64],
        descent: Descent,
        has_record: bool,
        stamp: Option<u64>,
    ) -> Kinship {
        let foreign = Foreign {
            key: Key::new(trellis_lattice::counter::KIND, "points"),
            object: Vec::new(),
            logged: None,
            head: head(theirs, 0),
            memory: Memory::default(),
            won: Vec::new(),
            receipts: Vec::new(),
            last_release: 0,
            id_times: Default::default(),
            steps: (1..).zip(theirs.iter().map(|it| it * 1000)).filter(|_| has_record).collect(),
        };
        let relation = Relation {
            history: 1,
            own_history: 2,
            is_same_history: false,
            descent,
            is_own_have_exact: false,
            is_their_have_exact: true,
            migration: Migration::Same,
            counts_possible_repeats: false,
        };
        relation.kinship(own, stamp, Memory::default(), &foreign, FORMAT_5)
    }

    #[test]
    fn steps_pass_for_shared_only_by_the_folders_record_or_by_the_restore() {
        for has_record in [true, false] {
            for descent in [Descent::Parent, Descent::Child, Descent::Sibling, Descent::Unknown] {
                let are_shared = |own| {
                    kinship(&own, &[10, 20, 1000, 2000, 3000], descent, has_record, None).they_have_own_steps
                };
                assert!(!are_shared(head(&[15], 0)), "{descent:?}");
                let is_known = has_record || descent == Descent::Parent;
                assert_eq!(are_shared(head(&[10], 0).restored(1)), is_known, "{descent:?}");
            }
        }
    }

    #[test]
    fn a_step_under_the_folders_id_is_the_folders_only_by_its_stamp() {
        let own = head(&[10, 20], 500);
        let passes = |stamp| kinship(&own, &[10], Descent::Parent, true, stamp).has_their_steps;
        assert_eq!([None, Some(510_000), Some(10_000)].map(passes), [false, false, true]);
    }
}
