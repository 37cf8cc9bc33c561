//! The names of objects that only this replica has.
//!
//! Peers name the objects that a hole hid, but not one that never left this node. If rot took its name with its row,
//! it would read as empty. So until a peer has its first edit, its name is kept in the log as well, and written again
//! after each checkpoint. Only a replica that is cut off has many.

use std::collections::BTreeMap;

use trellis_lattice::{Dot, Key};

use crate::Frontier;
use crate::disk::record::Record;
use crate::host::context::Context;
use crate::replica::{Replica, node_of};
use crate::spread::stream::Change;

/// For each shard. Later ones have only the hash that the store keeps.
const MAX_NAMES: usize = 1024;

#[derive(Default)]
pub struct Unspread {
    /// Each object with its first edit.
    names: BTreeMap<Key, Dot>,
    /// The log has been found damaged since there were last none. A record after each checkpoint would keep it from
    /// ever being empty, and the damaged file from being deleted.
    pub is_log_damaged: bool,
}

impl Unspread {
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.names.keys()
    }

    pub fn first_edits(&self) -> impl Iterator<Item = (&Key, Dot)> {
        self.names.iter().map(|(key, dot)| (key, *dot))
    }

    pub fn first_edit(&self, key: &Key) -> Option<Dot> {
        self.names.get(key).copied()
    }

    #[inline]
    pub fn note_change(&mut self, cx: &Context, change: &Change) {
        if change.author == Frontier::default()
            && !change.payload.is_empty()
            && node_of(change.dot.origin) == cx.settings.node
        {
            self.insert(&change.key, change.dot);
        }
    }

    /// Takes any record from the log, also one that is not replayed: the store that it went into may be what is lost.
    pub fn note_record(&mut self, cx: &Context, record: &Record) {
        match record {
            Record::Change(change) => self.note_change(cx, change),
            Record::Unspread(names) => names.iter().for_each(|(key, dot)| self.insert(key, *dot)),
            _ => {}
        }
    }

    fn insert(&mut self, key: &Key, dot: Dot) {
        if self.names.len() < MAX_NAMES {
            self.names.entry(key.clone()).or_insert(dot);
        }
    }

    pub fn forget(&mut self, key: &Key) {
        self.names.remove(key);
    }
}

impl Replica {
    /// For the generation that has just begun, since the log will let go of the earlier ones.
    pub fn log_unspread_again(&mut self, cx: &mut Context) {
        self.forget_spread_names();
        if !self.unspread.names.is_empty() && cx.can_write() && !self.unspread.is_log_damaged {
            let names = self.unspread.names.iter().map(|(key, dot)| (key.clone(), *dot)).collect();
            self.write(cx, &Record::Unspread(names));
        }
    }

    /// A replica without peers needs none: it takes every key within a hole for lost.
    pub fn forget_spread_names(&mut self) {
        let has_spread = |dot: Dot| self.sources.known.iter().any(|it| it.progress.have.has(dot));
        let has_peers = self.tenancy.seats().len() > 1;
        self.unspread.names.retain(|_, dot| has_peers && !has_spread(*dot));
        self.unspread.is_log_damaged &= !self.unspread.names.is_empty();
    }
}
