//! How a start learns that a hole in the log has taken this node's last edits of a shard.
//!
//! A node numbers its edits, so a later edit shows a gap. After the last there is none. So the note that a host writes
//! within a quarter of a second of any write says how far the numbers had come. A hole with no such note after it may have
//! taken anything, and counts as a loss until an operator accepts it.
//!
//! The same notes show a store that was put back, if the log has let go of all of a shard's other records.

use serde::{Deserialize, Serialize};
use trellis_lattice::{Dot, Seen};

use super::replay::{Chain, plausible};
use crate::disk::checkpoint::Checkpoints;
use crate::disk::record::Record;
use crate::host::context::Context;
use crate::replica::{Replica, node_of};
use crate::{MAX_COUNT, Tenant};

#[derive(Debug, Serialize, Deserialize)]
pub struct Acknowledged {
    last_edits: Seen,
    /// See [`Salvage::has_gaps`](super::salvage::Salvage::has_gaps). The base keeps them too, but it may be lost.
    gaps: Vec<Dot>,
}

impl Acknowledged {
    pub fn is_empty(&self) -> bool {
        self.last_edits.is_empty() && self.gaps.is_empty()
    }
}

/// Start-up: what the notes say of the holes before them.
#[derive(Default)]
pub struct NotesAfterHoles {
    last_edits: Seen,
    is_note_due: bool,
    /// The latest generation of the notes that know of more than the store has, though no record leads up to them.
    ahead_of_store: Option<u64>,
}

impl NotesAfterHoles {
    pub fn on_hole(&mut self) {
        self.is_note_due = true;
    }

    pub fn on_note(&mut self) {
        self.is_note_due = false;
    }
}

impl Replica {
    pub(super) fn acknowledged(&self, cx: &Context) -> Acknowledged {
        // Every start adds an origin, so an earlier one is left out once it is stored and every peer has it.
        let is_safe = |dot: Dot| {
            dot.origin != self.origin
                && self.unspread_edits.stored.has(dot)
                && !self.unspread_edits.has_any_of(dot.origin)
        };
        let is_own = |dot: Dot| node_of(dot.origin) == cx.settings.node && !dot.origin.is_shadow();
        let last_edits = self.streams.last_merged().filter(|dot| is_own(*dot) && !is_safe(*dot)).collect();
        Acknowledged { last_edits, gaps: self.checkpoints.salvage.gaps.clone() }
    }

    pub(super) fn read_acknowledged(&mut self, generation: u64, note: Acknowledged) {
        let (follows_hole, salvage) = (self.has_met_a_hole(), &mut self.checkpoints.salvage);
        salvage.notes.on_note();
        if follows_hole {
            salvage.notes.last_edits.join(&note.last_edits);
        }
        if generation >= self.checkpoints.stored {
            salvage.gaps.extend(note.gaps);
            salvage.gaps.sort_unstable();
            salvage.gaps.dedup();
        }
    }

    /// Start-up. Before a shard's first record, it was just as its checkpoint has it, unless that checkpoint is an older one.
    pub(super) fn compare_with_store(&mut self, generation: u64, record: &Record) {
        let Checkpoints { chain, stored, .. } = self.checkpoints;
        let Ok(generation) = plausible(generation) else { return };
        if let Some(latest) = &mut self.checkpoints.salvage.notes.ahead_of_store {
            *latest = generation.max(*latest);
        }
        let is_known_to_be_harmed = self.has_met_a_hole() || self.damage.exists();
        if chain != Chain::Unknown || generation < stored || is_known_to_be_harmed {
            return;
        }
        let knows_more = match record {
            Record::Reached(end) => *end > self.group.log().end().max(self.fragments.end()),
            Record::Acknowledged(note) => note.last_edits.iter().any(|dot| !self.has_own_edit(dot)),
            // In a later generation, it is of a run that had found this, and ended before its first checkpoint.
            Record::Continues(base, _) if *base == stored => false,
            _ => return,
        };
        if knows_more || generation > stored {
            self.checkpoints.salvage.notes.ahead_of_store = Some(generation);
            self.note_forgotten();
        }
    }

    /// Start-up, after a whole log: takes the copy of a note that the log may have let go of.
    pub fn read_spare_note(&mut self, generation: u64, record: Record) {
        if matches!(record, Record::Reached(_) | Record::Acknowledged(_)) {
            self.compare_with_store(generation, &record);
            if self.checkpoints.salvage.notes.ahead_of_store.is_some() {
                self.unless_landmark(generation, record);
            }
        }
    }

    fn has_own_edit(&self, dot: Dot) -> bool {
        self.checkpoints.salvage.own_edits.has(dot)
            || dot.number < self.streams.next_of(dot.origin).number
            // It is in a row, though the base that counted it may be lost. If the row is lost too, its repair says so.
            || self.own_unspread_edits().any(|(_, it)| it.origin == dot.origin && it >= dot)
    }

    /// Start-up, once the log is read: what the notes name and the disk lacks becomes a gap, for the peers to fill.
    pub fn look_for_lost_last_edits(&mut self, cx: &Context, tenants: &[Tenant], may_be_all_hole: bool) {
        self.weigh_hole(None);
        let notes = std::mem::take(&mut self.checkpoints.salvage.notes);
        let lost = Vec::from_iter(notes.last_edits.iter().filter(|dot| !self.has_own_edit(*dot)));
        self.checkpoints.salvage.gaps.extend(&lost);
        self.look_for_forgotten_names(cx, &lost);
        let me = cx.settings.node;
        let took_edits = tenants.iter().any(|it| it.node == me || it.predecessors.contains(&me));
        if let Some(latest) = notes.ahead_of_store.filter(|_| self.checkpoints.chain != Chain::Whole) {
            // A later generation, so that the next start skips those notes once there is a checkpoint.
            let generation = self.checkpoints.generation.max(latest + 1);
            (self.checkpoints.chain, self.checkpoints.generation) = (Chain::Broken, generation);
        }
        // The notes leave out the edits of earlier runs that every peer has, which for a lone node is all of them.
        let has_lost_checkpoints = notes.ahead_of_store.is_some() && tenants.len() == 1;
        if (notes.is_note_due || may_be_all_hole || has_lost_checkpoints) && took_edits {
            // No peer can fill this one. The origin is new, so no earlier acceptance covers it.
            self.checkpoints.salvage.gaps.push(Dot { origin: self.origin, number: MAX_COUNT - 1 });
        }
    }
}
