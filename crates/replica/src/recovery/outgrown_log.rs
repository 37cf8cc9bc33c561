//! Moving the start of the log after an accepted loss, beyond every index that some replica's objects have reached.
//!
//! The best copy may be that of a node without a seat, whose log nobody takes over. It claims every entry up to its last
//! index, and so does whoever catches up from it. If new entries took those indexes, it would pass for having them too. It would
//! install snapshots without a catch-up, and the feed's cursors would pass over them.
//!
//! So the leader proposes nothing there, and skips those indexes. Every follower then needs a snapshot, and so catches up with
//! what the leader has [gathered](super::best_copies). A leader that has been deposed sees such indexes too, and must not skip.
//! So it first commits an entry that it had yet to send when it saw them.

use super::given_up::present_millis;
use super::losses::Horizon;
use crate::disk::record::Record;
use crate::host::context::Context;
use crate::raft::raft_log::LogEnd;
use crate::replica::Replica;

/// For so long after a loss, a snapshot may be that of a log which has moved.
const MAY_MOVE_FOR_MILLIS: u64 = 3_600_000;

/// What the leader of a term had seen before it proposed its last entry.
#[derive(Clone, Copy)]
pub struct Outgrown {
    term: u64,
    copied: u64,
}

impl Replica {
    /// Whether it leads, and must move its log before it proposes anything.
    pub fn has_outgrown_log(&self) -> bool {
        self.outgrown().is_some() || self.group.leading_term().is_some() && self.is_copied_beyond_log()
    }

    fn outgrown(&self) -> Option<Outgrown> {
        self.standing.outgrown.filter(|it| Some(it.term) == self.group.leading_term())
    }

    /// Nobody can catch up from a damaged leader, so its repair comes first.
    fn is_copied_beyond_log(&self) -> bool {
        self.losses.horizon(Horizon::Ids) > 0
            && !self.damage.exists()
            && self.furthest_copied() >= self.group.next_index()
    }

    fn furthest_copied(&self) -> u64 {
        self.sources.known.iter().map(|it| it.progress.copied).fold(self.copied(), u64::max)
    }

    /// It must propose an entry that settles all others next.
    pub(super) fn plan_to_move_log(&mut self) {
        self.standing.outgrown = Some(Outgrown { term: self.group.term(), copied: self.furthest_copied() });
    }

    /// Whether a catch-up must compare every object. The indexes that this replica has applied last may be the new log's,
    /// and the old one's entries at those indexes are then not among them.
    pub fn may_have_applied_reused_indexes(&self, cx: &Context) -> bool {
        let loss = self.losses.horizon(Horizon::Ids);
        let is_recent = loss > 0 && present_millis(cx) < loss.saturating_add(MAY_MOVE_FOR_MILLIS);
        !self.copies_to_gather().is_empty() || is_recent && self.group.awaited_snapshot().is_some()
    }

    pub fn tick_outgrown_log(&mut self, cx: &mut Context) {
        let may_act = self.is_open_leader() && !self.group.is_transferring() && cx.can_write();
        let Some(me) = self.tenancy.seat.filter(|_| may_act) else { return };
        let Some(Outgrown { term, copied }) = self.outgrown() else {
            if self.is_copied_beyond_log() {
                self.plan_to_move_log();
                self.settle_all(cx);
            }
            return;
        };
        self.drive_raft(cx);
        let last = self.group.next_index() - 1;
        if self.damage.exists() {
            self.standing.outgrown = None;
        } else if self.group.applied() >= last && !self.is_catching_up() {
            let (start, era) = (LogEnd { term, index: copied.max(last) + 1 }, self.group.log().era);
            self.write(cx, &Record::Snapshot { start, era });
            self.skip_to(start, era);
            self.group.restart_as_leader(me);
            self.standing.outgrown = None;
        }
    }
}
