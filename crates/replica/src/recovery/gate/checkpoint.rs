//! Recovery's part in a [checkpoint](crate::disk::checkpoint). [`Replica::restore`] reads it back.

use crate::disk::checkpoint::{State, Tail};
use crate::host::context::Context;
use crate::replica::Replica;

impl Replica {
    /// The fields that are not recovery's are blank.
    pub fn recovery_state(&mut self, cx: &Context) -> State {
        State {
            disk: self.standing.disk,
            damage: self.damage.to_stored(),
            losses: self.losses.record().clone(),
            unsalvaged: self.checkpoints.salvage.to_vec(),
            fragments: self.fragments.to_vec(),
            fragments_end: self.fragments.own_hole_to_keep(),
            loss_details: self.losses.details().clone(),
            former_have: self.damage.former_have().clone(),
            was_base_lost: self.checkpoints.was_base_lost
                && (self.is_refilling() || self.damage.exists() || self.standing.disk.forgot.is_some()),
            gaps: self.checkpoints.salvage.gaps.clone(),
            first_disk_of: self.standing.first_disk_of,
            may_lack_earlier_edits: self.standing.may_lack_earlier_edits,
            accepted: self.acceptance_to_store(cx),
            tail: Tail {
                seat_past: self.with_hindsight(cx, self.standing.past.clone()),
                spare_rows: self.damage.spare_rows().map(|(key, it)| (key.clone(), it.clone())).collect(),
            },
            ..State::default()
        }
    }

    /// After holes in other logs, this one may have the last copy of an entry whose object has rotted here.
    pub fn must_keep_entries(&self) -> bool {
        self.damage.exists() || self.sources.known.iter().any(|it| it.progress.lacks_entries_it_had())
    }

    /// Just after a checkpoint: what the log must have in case the store loses that.
    pub fn log_for_recovery(&mut self, cx: &mut Context) {
        self.log_unspread_edits(cx);
        self.log_unspread_again(cx);
        self.log_former_have_again(cx);
    }

    /// What was logged for recovery may be lost.
    pub fn note_damaged_log(&mut self) {
        (self.unspread.is_log_damaged, self.unspread_edits.is_log_damaged) = (true, true);
    }
}
