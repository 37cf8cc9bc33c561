//! Recovery's part in the [rounds of progress](crate::shard::rounds).

use trellis_format::FORMAT_6;
use trellis_mesh::{Lane, NodeId};

use crate::host::context::Context;
use crate::recovery::RepairMessage;
use crate::replica::Replica;
use crate::replication::progress::{HasFragments, PeersLosses, Progress};

impl Replica {
    /// What its progress says of its disk. The other fields are blank.
    pub fn condition(&self) -> Progress {
        let has_unstored_loss =
            self.losses.is_unaccepted() && self.checkpoints.stored < self.checkpoints.repaired_by;
        Progress {
            rejoined: self.is_rejoined(),
            refilling: self.is_refilling(),
            may_lack_earlier_edits: self.doubts_earlier_edits(),
            damaged: self.damage.withholds_progress(self.id),
            accounted_for: self.is_accounted_for() && !has_unstored_loss,
            forgot_through: self.forgot_through(),
            has_fragments: if self.fragments.is_empty() { HasFragments::No } else { HasFragments::Yes },
            losses: self.losses.digest(),
            ..Progress::default()
        }
    }

    /// Its progress, with what only the cluster's format may let it say.
    pub fn progress_for_peers(&self, cx: &Context) -> Progress {
        let mut progress = self.progress();
        if progress.has_fragments.any() && self.knows_of_no_hole() && cx.format() >= FORMAT_6 {
            progress.has_fragments = HasFragments::OfSoundLogs;
        }
        progress
    }

    /// Whether neither replica's recovery needs to hear more from the other.
    pub fn is_reconciled_with(&self, node: NodeId, mine: &Progress, theirs: &Progress) -> bool {
        theirs.losses == mine.losses
            && !theirs.damaged
            && ![mine, theirs].iter().any(|it| it.seated && it.may_lack_earlier_edits)
            // A guest too must hear when a seat has rejoined, since only then can it copy from there.
            && self.tenancy.seat_of(node).is_none_or(|seat| {
                // Its word that it has rejoined may have come before its life was known here.
                let counts = self.standing.rejoined.and(self.standing.with_earlier_edits).has(seat);
                theirs.rejoined && !theirs.refilling && theirs.accounted_for && (!mine.seated || counts)
            })
    }

    pub fn share_losses(&mut self, cx: &mut Context, node: NodeId, mine: &Progress) {
        if mine.losses != 0 && self.sources.get(node).is_none_or(|it| it.progress.losses != mine.losses) {
            let losses = RepairMessage::Losses(self.losses.record().clone(), self.losses.details().clone());
            self.send_repair(cx, node, Lane::Live, losses);
        }
    }

    /// The progress need not be spelt out yet.
    pub fn note_standing(&mut self, cx: &mut Context, from: NodeId, progress: &Progress) {
        if progress.seated
            && cx.can_write()
            && let Some(seat) = self.current_seat(cx, from, progress.lives)
            && progress.rejoined
        {
            self.note_rejoined(cx, seat);
            self.note_earlier_edits(seat, progress);
        }
    }

    pub fn note_condition(&mut self, cx: &mut Context, progress: &Progress) {
        self.look_for_own_edits(cx, progress);
        // A hole may have taken the record of a commit too, and then only the fragments tell.
        self.sources.has_heard_of_damage |=
            progress.forgot_through > 0 || progress.has_fragments == HasFragments::Yes;
        let has_other_losses = ![0, self.losses.digest()].contains(&progress.losses);
        if has_other_losses && self.sources.loss_record == PeersLosses::Unmentioned {
            self.sources.loss_record = PeersLosses::Due;
        }
    }
}
