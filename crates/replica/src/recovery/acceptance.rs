//! An operator's acceptance of a loss, and keeping it through a restart.
//!
//! The repair that it allows may take long, as in a cut. So each checkpoint stores the acceptance with what it covers, for as
//! long as it is at work. A start resumes it only for those very things: new damage needs a new acceptance.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::losses::Horizon;
use crate::FilesId;
use crate::host::context::Context;
use crate::replica::Replica;

/// What an acceptance has yet to give up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accepted {
    /// A copy of the folder may be started long afterwards, beside other losses.
    files: FilesId,
    /// The ids of the store's holes, if the store is damaged.
    holes: Option<Vec<u64>>,
    /// Raft entries that no log has.
    entries: bool,
    /// What a majority of the disks has forgotten.
    history: bool,
}

#[derive(Default)]
pub struct StoredAcceptance {
    /// As the latest checkpoint has it.
    latest: Option<Accepted>,
    /// It is from before this start, and has yet to take effect.
    is_suspended: bool,
    /// The last term that had been opened at the checkpoint that this start found.
    era: u64,
    /// When the operator last spoke. Zero if that was before this start.
    given_at: Option<Duration>,
}

impl super::Damage {
    /// A moment by which all that is being given up had been lost.
    pub fn lost_by(&self) -> Option<Duration> {
        self.since.into_iter().chain(self.stored_acceptance.given_at).min()
    }
}

impl StoredAcceptance {
    pub fn restored(latest: Option<Accepted>, era: u64) -> Self {
        Self {
            is_suspended: latest.is_some(),
            given_at: latest.is_some().then_some(Duration::ZERO),
            latest,
            era,
        }
    }

    /// For damage to the log after that checkpoint, which nobody has accepted.
    pub fn do_not_resume(&mut self) {
        self.is_suspended = false;
    }
}

impl Replica {
    /// An operator's word that what no replica has any more is to be given up. It holds for the present damage
    /// only, and takes effect for each part of it once every other seat has answered.
    ///
    /// If there is anything to accept, it returns the first generation whose checkpoint keeps that.
    pub fn accept_loss(&mut self, cx: &mut Context) -> Option<u64> {
        self.damage.stored_acceptance.given_at = Some(cx.now());
        let has_forgotten = self.awaits_acceptance(cx) || self.doubts_restarted_disks(cx);
        self.give_up_lost_entries(cx);
        self.give_up_names_in_gaps();
        let has_lost_edits = self.losses.is_unaccepted();
        if has_lost_edits {
            self.losses.accept();
        }
        self.accept_damage(cx);
        self.damage.stored_acceptance.is_suspended = false;
        let now = self.accepted_millis(cx);
        if has_forgotten {
            self.note_turns_given_up(cx, now);
        }
        if has_forgotten || self.is_giving_up(cx) {
            self.note_given_up(cx, Horizon::Retirements, now);
        }
        (has_lost_edits || self.is_giving_up(cx) && self.is_open()).then(|| {
            self.checkpoints.repaired_by = self.want_checkpoint(cx);
            self.checkpoints.repaired_by
        })
    }

    /// The Unix millisecond at which the operator last spoke, or else that of this start.
    pub(super) fn accepted_millis(&self, cx: &Context) -> u64 {
        let ago = cx.since(self.damage.stored_acceptance.given_at.unwrap_or(cx.now()));
        (cx.expiry.stamp(&cx.clock) / 1000).saturating_sub(ago.as_millis() as u64)
    }

    fn accept_damage(&mut self, cx: &Context) {
        if self.damage.exists() {
            if !self.damage.is_accepted {
                self.damage.accepted_at = cx.now();
            }
            (self.damage.is_accepted, self.damage.case) = (true, None);
            self.damage.orphaned_holes.clear();
        }
    }

    /// Whether an acceptance is still at work.
    pub fn is_giving_up(&self, cx: &Context) -> bool {
        self.accepted(cx).is_some()
    }

    fn accepted(&self, cx: &Context) -> Option<Accepted> {
        let damage = &self.damage;
        let holes = (damage.is_accepted && damage.exists()).then(|| damage.holes.keys().copied().collect());
        let entries = self.fragments.is_accepted();
        let history = self.standing.is_loss_accepted && !self.is_rejoined();
        (holes.is_some() || entries || history).then_some(Accepted {
            files: cx.settings.files,
            holes,
            entries,
            history,
        })
    }

    pub fn acceptance_to_store(&mut self, cx: &Context) -> Option<Accepted> {
        // A start resumes it unless a later term than this checkpoint's has been opened. So it cannot wait for the next tick.
        if self.fragments.is_accepted() {
            self.drop_recovered_fragments(cx);
        }
        if !self.damage.stored_acceptance.is_suspended {
            self.damage.stored_acceptance.latest = self.accepted(cx);
        }
        self.damage.stored_acceptance.latest.clone()
    }

    /// Resumes a stored acceptance after a start, and takes one that has done its work out of the store.
    pub(super) fn tick_acceptance(&mut self, cx: &mut Context) {
        let Some(stored) = self.damage.stored_acceptance.latest.clone() else { return };
        if self.checkpoints.replaying > 0 {
            return;
        }
        if std::mem::take(&mut self.damage.stored_acceptance.is_suspended) {
            let is_covered = |id| stored.holes.as_ref().is_some_and(|holes| holes.contains(id));
            if stored.files == cx.settings.files && self.damage.holes.keys().all(is_covered) {
                if stored.holes.is_some() {
                    self.accept_damage(cx);
                }
                // Resumed after it has done its work, it would have the next leader wait for every seat.
                let era = self.damage.stored_acceptance.era;
                if stored.entries && !self.fragments.were_recovered_since(era, self.group.log()) {
                    self.fragments.accept_loss();
                }
                self.standing.is_loss_accepted |= stored.history;
            }
        }
        if self.accepted(cx) != Some(stored) && cx.can_write() {
            self.checkpoints.repaired_by = self.want_checkpoint(cx);
        }
    }
}

#[test]
fn a_start_resumes_an_acceptance_only_for_the_same_holes_in_the_same_files() {
    use crate::rig::{ME, Rig};
    use crate::store::{Hole, Table};
    let with_holes = |ids: &[u64]| {
        let mut rig = Rig::new(crate::Tenant::founder(ME));
        let hole =
            |id: &u64| Hole { id: *id, table: Table::Objects, keys: vec![0]..vec![1], fingerprints: None };
        rig.shard.note_holes(&mut rig.cx, ids.iter().map(hole).collect());
        rig
    };
    let mut before = with_holes(&[1, 2]);
    assert!(before.shard.replica.accept_loss(&mut before.cx).is_some());
    let stored = before.shard.replica.acceptance_to_store(&before.cx);
    for (holes, is_copy, has_gap, is_resumed) in [
        (&[1, 2][..], false, false, true),
        (&[2], false, false, true),
        (&[2, 3], false, false, false),
        (&[1, 2], true, false, false),
        (&[1, 2], false, true, false),
    ] {
        let mut after = with_holes(holes);
        after.cx.settings.files.0 += u64::from(is_copy);
        after.replica().damage.stored_acceptance = StoredAcceptance::restored(stored.clone(), 0);
        if has_gap {
            after.replica().note_forgotten();
        }
        after.shard.replica.tick_acceptance(&mut after.cx);
        assert_eq!(after.replica().damage.is_accepted(), is_resumed);
        assert_eq!(after.shard.replica.acceptance_to_store(&after.cx).is_some(), is_resumed);
    }
}

#[test]
fn a_start_does_not_resume_an_acceptance_of_lost_entries_that_a_leader_has_since_carried_out() {
    use crate::rig::{ME, Rig};
    let is_resumed = |stored_era, era, term| {
        let mut rig = Rig::new(crate::Tenant::founder(ME));
        let stored = Accepted { files: rig.cx.settings.files, holes: None, entries: true, history: false };
        rig.replica().damage.stored_acceptance = StoredAcceptance::restored(Some(stored), stored_era);
        let log = rig.replica().group.log_mut();
        (log.era, log.hard.term) = (era, term);
        rig.shard.replica.tick_acceptance(&mut rig.cx);
        rig.replica().fragments.is_accepted()
    };
    assert_eq!([is_resumed(2, 2, 2), is_resumed(2, 3, 4), is_resumed(2, 4, 4)], [true, true, false]);
}

/// Catches `store-a-finished-acceptance`. A start would resume it, and the next leader would wait for every seat.
#[test]
fn a_checkpoint_stores_no_acceptance_that_has_done_its_work_since_the_last_tick() {
    let mut rig = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME));
    rig.replica().standing.rejoined = crate::Seats::first(5);
    rig.replica().group.raft_mut().become_candidate();
    rig.replica().group.raft_mut().become_leader();
    rig.replica().fragments.accept_loss();
    assert!(rig.shard.replica.acceptance_to_store(&rig.cx).is_some(), "the term has yet to be opened");
    rig.replica().group.log_mut().era = rig.replica().group.term();
    assert!(rig.shard.replica.acceptance_to_store(&rig.cx).is_none());
}
