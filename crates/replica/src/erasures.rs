//! What an erase does beyond its object: the object's earlier outcomes lose their text, and so does the disk.
//!
//! An outcome keeps its id, position and stamp, or a retry would run again. The rest is *redacted*: at once in memory and in
//! answers, and in the store by the checkpoint that stores the erase. So a stored object never has earlier outcomes
//! with text, and neither has a backup. That checkpoint also has the store [purge](crate::store::purge_row) its files.

use std::collections::BTreeMap;

use trellis_lattice::{Key, Object, list};

use crate::disk::job::outcome_rows;
use crate::object::history::Kept;
use crate::object::visit::Visit;
use crate::recovery::outcomes::read_stretch;
use crate::store::{Hole, Store};
use crate::{Outcome, ShardId};

/// A hot list has millions of outcomes, so they are rewritten in parts.
pub const BYTES_AT_ONCE: usize = 4 << 20;

/// The objects whose stored rows may have erased text, each with the position of its last erase.
#[derive(Default)]
pub struct Erasures {
    noted: BTreeMap<Key, u64>,
    /// Those of the checkpoint that is being written.
    writing: BTreeMap<Key, u64>,
    /// The last checkpoint has Raft entries up to this index that may have erased text, so the next must purge again.
    entries_through: Option<u64>,
}

impl Erasures {
    /// The checkpoint stores the Raft entries between these indexes. Gives its erasures, and whether it purges.
    pub fn begin_checkpoint(&mut self, after: u64, end: u64) -> (BTreeMap<Key, u64>, bool) {
        self.writing = std::mem::take(&mut self.noted);
        let through = if self.writing.is_empty() { self.entries_through } else { Some(end) };
        self.entries_through = through.filter(|through| *through > after);
        (self.writing.clone(), through.is_some())
    }

    pub fn may_linger(&self) -> bool {
        self.entries_through.is_some()
    }

    pub fn end_checkpoint(&mut self) {
        self.writing.clear();
    }

    pub fn unstored(&self) -> BTreeMap<Key, u64> {
        self.writing.iter().chain(&self.noted).map(|(key, position)| (key.clone(), *position)).collect()
    }
}

impl Outcome {
    /// Redacts it, if it comes before the erase at that position. Says whether that has changed it.
    pub(crate) fn redact_before(&mut self, erased: u64) -> bool {
        let is_due = self.position < erased && !list::Outcome::is_redacted(&self.bytes);
        if is_due {
            self.bytes = list::Outcome::redacted(&self.bytes).into();
        }
        is_due
    }
}

impl<O: Object> Visit<'_, O> {
    /// The object has taken an erase at this position, or has been moved past one.
    pub fn note_erase(&mut self, position: u64) {
        self.slot.head.erased = position;
        self.slot.history.recent.iter_mut().for_each(|kept| _ = kept.outcome.redact_before(position));
        self.replica.erasures.noted.insert(self.slot.key.clone(), position);
    }

    /// Called before each entry or fetch that moves the object on, since that may drop the text of a late copy.
    pub fn note_if_erasing(&mut self) {
        if self.slot.head.erased > 0 && self.slot.object.is_erasing() {
            self.replica.erasures.noted.insert(self.slot.key.clone(), self.slot.head.erased);
        }
    }
}

/// The erase is committed, so it does no harm if a crash comes before the object is stored.
pub fn redact_stored<S: Store>(
    store: &S,
    shard: ShardId,
    (key, erased): (&Key, u64),
    holes: &mut Vec<Hole>,
) -> Result<(), S::Error> {
    let mut from = 1;
    while from < erased {
        let stretch = read_stretch(store, shard, (key, from..erased), BYTES_AT_ONCE, holes)?;
        let row = |mut kept: Kept| {
            kept.outcome.redact_before(erased).then(|| outcome_rows(shard, key, &kept).next()).flatten()
        };
        store.write(stretch.outcomes.into_iter().filter_map(row).collect())?;
        from = stretch.end;
    }
    Ok(())
}
