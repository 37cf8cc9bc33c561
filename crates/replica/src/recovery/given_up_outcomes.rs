//! The outcomes of given-up turns that are still whole in the store, and that their object has not [passed over](super::outliving).
//!
//! So it is after a loss in format 5, and if no replica could tell that the object had lost turns. Their positions are used again.
//! But the feed may have yet to give the receipts among them, and an
//! erase must reach their text though its own position is lower. So each checkpoint of such an object first looks after them.

use trellis_lattice::{Key, Object};

use super::lineage::lineage_of;
use super::losses::Horizon;
use super::outcomes::read_stretch;
use crate::disk::job::outcome_rows;
use crate::erasures::BYTES_AT_ONCE;
use crate::host::context::Context;
use crate::object::slot::{Head, Slot};
use crate::replica::Replica;
use crate::store::{Hole, Store};
use crate::{Outcome, ShardId, receipts};

/// A receipt whose position is taken again moves up by a multiple of this, which goes by its Raft index.
const ASIDE: u64 = 1 << 44;
const MAX_MULTIPLE: u64 = 1 << 17;

impl Replica {
    /// An object that was lost whole has no trace of that. So any may have, until all outcomes from before a loss have expired.
    pub fn may_have_given_up_outcomes(&self, cx: &Context, head: &Head) -> bool {
        let accepted = self.losses.horizon(Horizon::Retirements);
        lineage_of(head.turn) > 0
            || accepted > 0 && cx.expiry.forgotten().first_gap() < accepted + 2 * receipts::LIFE_MILLIS
    }
}

impl Outcome {
    /// What it had before it was moved aside, if it was.
    pub(crate) fn first_position(&self) -> u64 {
        self.position % ASIDE
    }
}

/// One object of a checkpoint.
pub struct GivenUpOutcomes {
    key: Key,
    stored_through: u64,
    position: u64,
    erased: u64,
    /// Of the erase, if its outcome is not stored yet.
    erase_stamp: Option<u64>,
    /// The positions and stamps of the outcomes that it stores.
    written: Vec<(u64, u64)>,
}

impl GivenUpOutcomes {
    pub fn of<O: Object>(Slot { key, head, history, .. }: &Slot<O>) -> Self {
        let erase = history.recent.iter().find(|it| it.outcome.position == head.erased);
        Self {
            key: key.clone(),
            stored_through: history.stored_through,
            position: head.position,
            erased: head.erased,
            erase_stamp: erase.map(|it| it.outcome.stamp),
            written: history.recent.iter().map(|it| (it.outcome.position, it.outcome.stamp)).collect(),
        }
    }

    /// It does no harm if a crash comes before the checkpoint, and it runs again.
    pub fn look_after<S: Store>(
        &self,
        store: &S,
        shard: ShardId,
        holes: &mut Vec<Hole>,
    ) -> Result<(), S::Error> {
        let key = &self.key;
        let mut read = |positions| read_stretch(store, shard, (key, positions), BYTES_AT_ONCE, holes);
        let stored_erase = read(self.erased..self.erased + 1)?.outcomes.pop();
        let erase_stamp = self.erase_stamp.or(stored_erase.map(|it| it.outcome.stamp));
        let mut from = self.stored_through + 1;
        while from < u64::MAX {
            let (stretch, mut rows) = (read(from..u64::MAX)?, Vec::new());
            for mut kept in stretch.outcomes {
                if Some(kept.outcome.stamp) < erase_stamp && kept.outcome.redact_before(u64::MAX) {
                    rows.extend(outcome_rows(shard, key, &kept).next());
                }
                let is_kept =
                    self.written.binary_search(&(kept.outcome.position, kept.outcome.stamp)).is_ok();
                if kept.outcome.position <= self.position && !is_kept && kept.outcome.alias(key).is_some() {
                    kept.outcome.position += (1 + kept.index % MAX_MULTIPLE) * ASIDE;
                    // Only the feed is to find it there.
                    let mut moved = outcome_rows(shard, key, &kept);
                    rows.extend(moved.next().into_iter().chain(moved.last()));
                }
            }
            if !rows.is_empty() {
                store.write(rows)?;
            }
            from = stretch.end;
        }
        Ok(())
    }
}
