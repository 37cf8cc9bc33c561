//! The names of objects that only this replica has.
//!
//! Peers name the objects that a hole hid, but not one that never left this node. If rot took its name with its row,
//! it would read as empty. So until a peer has its first edit, its name is kept in the log as well, and written again
//! after each checkpoint. Only a replica that is cut off has many. If it has too many to name, or its log has lost
//! their names, any empty object within a hole may be one of them.

use std::collections::BTreeMap;

use trellis_lattice::{Dot, Key, Seen};

use crate::disk::job::{object_key, shard_end};
use crate::disk::record::Record;
use crate::host::context::Context;
use crate::replica::{Replica, node_of};
use crate::replication::progress::Progress;
use crate::replication::stream::Change;
use crate::store::{Hole, Table};
use crate::{BatchId, Frontier};

/// For each shard. Later ones have only the hash that the store keeps.
const MAX_NAMES: usize = 1024;

#[derive(Default)]
pub struct Unspread {
    /// Each object with its first edit.
    names: BTreeMap<Key, Dot>,
    /// Covers the first edits of those for whose names there was no room, or whose names may be lost with a gap in the log.
    unnamed: Seen,
    /// This node's stored edits of whose objects the log said nothing at the start. Each start finds them again.
    forgotten: Seen,
    /// Those of both kinds that no peer had when their gaps were weighed, or their holes were closed.
    unfilled: Seen,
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
            Record::Unnamed(dots) => _ = self.unnamed.join(dots),
            _ => {}
        }
    }

    fn insert(&mut self, key: &Key, dot: Dot) {
        if self.names.len() < MAX_NAMES {
            self.names.entry(key.clone()).or_insert(dot);
        } else if !self.names.contains_key(key) {
            self.unnamed.add(dot);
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
        if !self.unspread.unnamed.is_empty() && cx.can_write() {
            self.write(cx, &Record::Unnamed(self.unspread.unnamed.clone()));
        }
    }

    /// Start-up, once the log is read. Without a base, any edit that the log has `lost` may have been stored.
    pub(super) fn look_for_forgotten_names(&mut self, cx: &Context, lost: &[Dot]) {
        // A lost base puts all objects beneath one such hole, and that alone hides no name.
        let nameless = [Table::Objects, Table::Outcomes].into_iter().flat_map(|it| self.damage.holes_of(it));
        let has_lost_more = nameless.filter(|hole| hole.fingerprints.is_none()).count() > 1;
        let is_forgotten = |dot: &Dot| {
            node_of(dot.origin) == cx.settings.node
                && !dot.origin.is_shadow()
                && !self.unspread_edits.has_any_of(dot.origin)
                && !self.damage.logged_edits.contains(dot)
        };
        self.unspread.forgotten = self.unspread_edits.stored.iter().filter(is_forgotten).collect();
        if self.checkpoints.was_base_lost && has_lost_more {
            self.unspread.unnamed.join(&lost.iter().copied().filter(is_forgotten).collect());
        }
    }

    /// Before holes are closed. One that has lost its fingerprints too may hide objects that nobody can name.
    pub(super) fn note_unnamed_orphans(&mut self, cx: &Context) {
        self.forget_spread_names();
        // Such an edit, or one in a gap, may yet turn up behind a hole in a peer's log.
        if !self.damage.is_accepted
            && self.damage.holes_of(Table::Objects).any(|hole| hole.fingerprints.is_none())
        {
            self.unspread.unfilled.join(&self.unspread.forgotten);
        }
        let has_every_name = self.unspread.unnamed.iter().all(|dot| self.checkpoints.salvage.is_gap(dot));
        if !has_every_name && !self.damage.is_accepted {
            for hole in self.damage.holes_of(Table::Objects).filter(|hole| hole.fingerprints.is_none()) {
                self.losses.note_orphans(cx.clock.wall_micros / 1000, hole.clone(), Vec::new());
            }
            self.sources.speak_soon();
        }
    }

    /// The holes are closed. What is left waits for its gap to be weighed.
    pub(super) fn forget_unnamed(&mut self) {
        self.unspread.unnamed.retain(|dot| self.checkpoints.salvage.is_gap(dot));
        self.unspread.forgotten = Seen::default();
    }

    /// An object has these edits, so their name is not lost.
    pub fn note_named_edits(&mut self, seen: &Seen) {
        let (salvage, Unspread { unnamed, forgotten, unfilled, .. }) =
            (&self.checkpoints.salvage, &mut self.unspread);
        if self.damage.exists() || salvage.has_gaps() || !unfilled.is_empty() {
            unnamed.retain(|dot| !(seen.has(dot) && salvage.is_gap(dot)));
            [forgotten, unfilled].into_iter().for_each(|dots| dots.retain(|dot| !seen.has(dot)));
        }
    }

    /// The gaps that are left are about to count as lost edits.
    pub(super) fn note_unfilled_gaps(&mut self) {
        let (salvage, Unspread { unnamed, unfilled, .. }) = (&self.checkpoints.salvage, &mut self.unspread);
        unfilled.join(&unnamed.iter().filter(|dot| salvage.is_gap(*dot)).collect());
        unnamed.retain(|dot| !salvage.is_gap(dot));
    }

    /// The operator's word covers whatever the gaps turn out to have taken.
    pub(super) fn give_up_names_in_gaps(&mut self) {
        self.note_unfilled_gaps();
        self.unspread.unfilled = Seen::default();
    }

    /// Whether it is about to find out if an object is lost. A peer that is away may never answer, so it is not waited for.
    pub fn may_soon_note_orphans(&self, cx: &Context) -> bool {
        let Unspread { unnamed, unfilled, .. } = &self.unspread;
        (!unfilled.is_empty() || unnamed.iter().any(|dot| self.checkpoints.salvage.is_gap(dot)))
            && self.peers_in_reach(cx) == self.tenancy.others()
    }

    /// Such an edit may still come out of a peer's repair, in a row or an entry that no `have` counts. Once all those have ended, it is lost.
    /// So was the whole store that had it, and it may have been of any object.
    pub(super) fn note_orphans_in_gaps(&mut self, cx: &Context) {
        let is_whole =
            |it: &Progress| it.accounted_for && !(it.damaged || it.refilling || it.has_fragments.any());
        let has_ended =
            |seat| self.sources.get(self.tenancy.node(seat)).is_some_and(|it| is_whole(&it.progress));
        let is_sure = !self.unspread.unfilled.is_empty()
            && self.is_settled()
            && !self.damage.exists()
            && !self.is_catching_up()
            && self.tenancy.others().iter().all(has_ended);
        if is_sure
            && std::mem::take(&mut self.unspread.unfilled).iter().any(|dot| self.losses.lacks_nameless(dot))
        {
            self.checkpoints.note_write(BatchId(0));
            self.sources.speak_soon();
            let keys = object_key(self.id, &[])..shard_end(self.id).to_vec();
            // The id keeps an earlier acceptance from covering it.
            let hole = Hole { id: self.origin.0, table: Table::Objects, keys, fingerprints: None };
            self.losses.note_orphans(cx.clock.wall_micros / 1000, hole, Vec::new());
        }
    }

    /// A replica without peers needs none: it takes every key within a hole for lost.
    pub fn forget_spread_names(&mut self) {
        let has_spread = |dot: Dot| self.sources.known.iter().any(|it| it.progress.have.has(dot));
        let has_peers = self.tenancy.seats().len() > 1;
        self.unspread.names.retain(|_, dot| has_peers && !has_spread(*dot));
        self.unspread.unnamed.retain(|dot| has_peers && !has_spread(dot));
        self.unspread.forgotten.retain(|dot| has_peers && !has_spread(dot));
        self.unspread.is_log_damaged &=
            !self.unspread.names.is_empty() || self.unshared_edits().next().is_some();
    }
}
