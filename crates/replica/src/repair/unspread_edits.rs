//! Which objects have stored edits that only this node has.
//!
//! A replica that has lost a row knows which of its edits no peer has, but a dot does not tell its object. It could
//! then only guess whether the row had any, and would either hide a loss from backups or report many that are none.
//! So each checkpoint notes the objects that it stores with such edits, and the log keeps that apart from the store.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_lattice::{Dot, Key, Origin, Seen};

use crate::disk::record::Record;
use crate::host::context::Context;
use crate::replica::{Replica, node_of};

/// For each origin in a shard. Beyond it, any lost row may have had such edits.
const MAX_NAMES: usize = 1024;

/// The stored edits of one origin that are numbered above `after` are all in these objects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Edited {
    after: u64,
    /// Each with the number of its last.
    objects: BTreeMap<Key, u64>,
}

#[derive(Default)]
pub struct UnspreadEdits {
    named: BTreeMap<Origin, Edited>,
    /// The shard's `have` at its latest checkpoint. Later edits are in the log, so no lost row takes them.
    pub stored: Seen,
}

impl UnspreadEdits {
    /// Takes a record that is no older than the store's checkpoint.
    pub fn restore(&mut self, named: BTreeMap<Origin, Edited>) {
        self.named.extend(named);
    }

    /// The object's last stored edit of each origin, where no peer is known to have it.
    pub fn of(&self, key: &Key) -> impl Iterator<Item = Dot> {
        self.named
            .iter()
            .filter_map(|(origin, it)| Some(Dot { origin: *origin, number: *it.objects.get(key)? }))
    }

    pub fn all(&self) -> impl Iterator<Item = (&Key, Dot)> {
        self.named.iter().flat_map(|(origin, it)| {
            it.objects.iter().map(|(key, number)| (key, Dot { origin: *origin, number: *number }))
        })
    }

    /// An origin's edits up to this number may be in any row.
    pub fn unnamed_through(&self, origin: Origin) -> u64 {
        self.named.get(&origin).map_or_else(|| self.stored.get(origin), |it| it.after)
    }
}

impl Replica {
    fn spread_through(&self, origin: Origin) -> u64 {
        self.sources.known.iter().map(|it| it.progress.have.get(origin)).max().unwrap_or(0)
    }

    /// For each object that a checkpoint stores. A replica without peers takes every lost row for a loss anyway.
    pub fn note_stored_edits(&mut self, cx: &Context, key: &Key, seen: &Seen) {
        for Dot { origin, number } in
            seen.iter().filter(|it| it.is_edit() && node_of(it.origin) == cx.settings.node)
        {
            let spread = self.spread_through(origin);
            if number <= spread || number > self.streams.have_of(origin) || self.tenancy.seats().len() == 1 {
                continue;
            }
            let UnspreadEdits { named, stored } = &mut self.unspread_edits;
            let edited =
                named.entry(origin).or_insert(Edited { after: stored.get(origin), objects: BTreeMap::new() });
            if edited.objects.len() < MAX_NAMES || edited.objects.contains_key(key) {
                let last = edited.objects.entry(key.clone()).or_default();
                *last = number.max(*last);
            } else {
                edited.after = edited.after.max(number);
            }
        }
    }

    pub fn forget_spread_edits(&mut self) {
        let mut named = std::mem::take(&mut self.unspread_edits.named);
        named.retain(|origin, edited| {
            let spread = self.spread_through(*origin);
            edited.after = edited.after.max(spread);
            edited.objects.retain(|_, last| *last > spread);
            !edited.objects.is_empty()
        });
        self.unspread_edits.named = named;
    }

    /// For the generation that has just begun, since the log will let go of the earlier ones.
    pub fn log_unspread_edits(&mut self, cx: &mut Context) {
        self.forget_spread_edits();
        self.unspread_edits.stored = self.streams.have();
        if !self.unspread_edits.named.is_empty() && cx.can_write() && !self.unspread.is_log_damaged {
            self.write(cx, &Record::UnspreadEdits(self.unspread_edits.named.clone()));
        }
    }
}
