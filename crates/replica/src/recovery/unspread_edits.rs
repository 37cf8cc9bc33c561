//! Which objects have stored edits that some replica lacks.
//!
//! A replica that has lost a row knows which of its edits no sound peer has, but a dot does not tell its object. It could
//! then only guess whether the row had any, and would either hide a loss from backups or report many that are none.
//! So each checkpoint notes the objects that it stores with such edits, and the log keeps that apart from the store.
//!
//! Any of the peers that have an edit may lose the same row. So an edit is named until all have it, whoever made it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_lattice::{Dot, Key, Origin, Seen};

use crate::disk::record::Record;
use crate::host::context::Context;
use crate::replica::{Replica, node_of};

/// For each origin in a shard, at least so many of the objects that it edited last are named. Any lost row may have had
/// its earlier edits.
const NAMES_KEPT: usize = 1024;
/// The same for edits that another replica has too. Every shard has such edits of every origin while a region is away, and
/// their names matter only if those replicas lose the same row.
const SHARED_NAMES_KEPT: usize = 128;

/// The stored edits of one origin that are numbered above `after` are all in these objects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Edited {
    after: u64,
    /// Each with the number of its last.
    objects: BTreeMap<Key, u64>,
}

impl Edited {
    fn name(&mut self, key: &Key, number: u64) {
        let last = self.objects.entry(key.clone()).or_default();
        *last = number.max(*last);
        if self.objects.len() > NAMES_KEPT + NAMES_KEPT / 4 {
            self.keep_latest(NAMES_KEPT, u64::MAX);
        }
    }

    /// Leaves so many names of the edits that are numbered up to `through`, and all later ones.
    fn keep_latest(&mut self, count: usize, through: u64) {
        let mut numbers = Vec::from_iter(self.objects.values().copied().filter(|it| *it <= through));
        if let Some(last_dropped) = numbers.len().checked_sub(count + 1) {
            self.forget_through(*numbers.select_nth_unstable(last_dropped).1);
        }
    }

    fn forget_through(&mut self, number: u64) {
        if number > self.after {
            self.after = number;
            self.objects.retain(|_, last| *last > number);
        }
    }
}

#[derive(Default)]
pub struct UnspreadEdits {
    named: BTreeMap<Origin, Edited>,
    /// The shard's `have` at its latest checkpoint. Later edits are in the log, so no lost row takes them.
    pub(super) stored: Seen,
    /// As for [the names of new objects](super::unspread::Unspread::is_log_damaged). While a region is away there are always
    /// some names, so this one does not hold back a record with edits that no peer has.
    pub is_log_damaged: bool,
}

impl UnspreadEdits {
    /// Takes a record that is no older than the store's checkpoint.
    pub fn restore(&mut self, named: BTreeMap<Origin, Edited>) {
        self.named.extend(named);
    }

    /// Names the edits that the store's checkpoint has ahead of their streams. The log may lack its record of them, and
    /// once later edits were named, no lost row would be suspected of having had these.
    pub fn restore_stray(&mut self, key: &Key, seen: &Seen) {
        for Dot { origin, number } in seen.iter().filter(|it| !it.origin.is_shadow()) {
            let after = self.unnamed_through(origin);
            if number > after {
                self.named
                    .entry(origin)
                    .or_insert(Edited { after, objects: BTreeMap::new() })
                    .name(key, number);
            }
        }
    }

    /// The object's last stored edit of each origin, where some peer is not known to have it.
    pub fn of(&self, key: &Key) -> impl Iterator<Item = Dot> {
        self.named
            .iter()
            .filter_map(|(origin, it)| Some(Dot { origin: *origin, number: *it.objects.get(key)? }))
    }

    pub fn has_any_of(&self, origin: Origin) -> bool {
        self.named.contains_key(&origin)
    }

    /// An origin's edits up to this number may be in any row.
    pub fn unnamed_through(&self, origin: Origin) -> u64 {
        self.named.get(&origin).map_or_else(|| self.stored.get(origin), |it| it.after)
    }
}

impl Replica {
    /// How far every peer is known to have come with an origin. Without peers, every lost row counts as a loss anyway.
    fn spread_through(&self, origin: Origin) -> u64 {
        let have =
            |seat| self.sources.get(self.tenancy.node(seat)).map_or(0, |it| it.progress.have.get(origin));
        self.tenancy.others().iter().map(have).min().unwrap_or(u64::MAX)
    }

    /// How far some other replica is known to have come with an origin.
    fn shared_through(&self, origin: Origin) -> u64 {
        if node_of(origin) != node_of(self.origin) {
            return u64::MAX;
        }
        self.sources.known.iter().map(|it| it.progress.have.get(origin)).max().unwrap_or(0)
    }

    /// The named edits that this node has acknowledged.
    pub(super) fn own_unspread_edits(&self) -> impl Iterator<Item = (&Key, Dot)> {
        let own =
            self.unspread_edits.named.iter().filter(|(origin, _)| node_of(**origin) == node_of(self.origin));
        own.flat_map(|(origin, it)| {
            it.objects.iter().map(|(key, number)| (key, Dot { origin: *origin, number: *number }))
        })
    }

    /// Those of them that no peer is known to have.
    pub fn unshared_edits(&self) -> impl Iterator<Item = (&Key, Dot)> {
        self.own_unspread_edits().filter(|(_, dot)| dot.number > self.shared_through(dot.origin))
    }

    /// For each object that a checkpoint stores. An edit that is ahead of its stream is named too, since its object
    /// need not be stored again when `have` comes to count it.
    pub fn note_stored_edits(&mut self, key: &Key, seen: &Seen) {
        for Dot { origin, number } in seen.iter().filter(|it| it.is_edit() && !it.origin.is_shadow()) {
            let unnamed = self.unspread_edits.unnamed_through(origin);
            if number <= unnamed {
                continue;
            }
            let (after, named) = (unnamed.max(self.spread_through(origin)), &mut self.unspread_edits.named);
            if number > after {
                named.entry(origin).or_insert(Edited { after, objects: BTreeMap::new() }).name(key, number);
            } else if let Some(edited) = named.get_mut(&origin) {
                edited.forget_through(after);
            }
        }
    }

    pub fn forget_spread_edits(&mut self) {
        let mut named = std::mem::take(&mut self.unspread_edits.named);
        named.retain(|origin, edited| {
            edited.forget_through(self.spread_through(*origin));
            !edited.objects.is_empty()
        });
        // No `have` ever counts an edit behind a gap that is lost for good. It spreads as a stray.
        if !named.is_empty() && self.has_spread_everything() {
            named.clear();
        }
        self.unspread_edits.is_log_damaged &= !named.is_empty();
        self.unspread_edits.named = named;
    }

    fn has_spread_everything(&self) -> bool {
        let have = self.streams.have();
        let is_level = |seat| {
            let source = self.sources.get(self.tenancy.node(seat));
            source.is_some_and(|it| it.progress.have == have && !it.progress.damaged)
        };
        self.standing.verified
            && self.strays.len() == 0
            && !self.is_catching_up()
            && !self.damage.exists()
            && self.tenancy.others().iter().all(is_level)
    }

    /// For the generation that has just begun, since the log will let go of the earlier ones.
    pub fn log_unspread_edits(&mut self, cx: &mut Context) {
        self.forget_spread_edits();
        let mut named = std::mem::take(&mut self.unspread_edits.named);
        for (origin, edited) in &mut named {
            edited.keep_latest(SHARED_NAMES_KEPT, self.shared_through(*origin));
        }
        self.unspread_edits.named = named;
        self.unspread_edits.stored = self.streams.have();
        let must_log_empty = self.unspread.is_log_damaged
            || self.unspread_edits.is_log_damaged && self.unshared_edits().next().is_none();
        if !self.unspread_edits.named.is_empty() && cx.can_write() && !must_log_empty {
            self.write(cx, &Record::UnspreadEdits(self.unspread_edits.named.clone()));
        }
    }
}

#[test]
fn full_names_give_way_to_the_latest_and_leave_no_edit_unaccounted_for() {
    let mut edited = Edited { after: 0, objects: BTreeMap::new() };
    let key = |number: u64| Key::new('l', &number.to_string());
    (1..=5000).for_each(|number| edited.name(&key(number), number));
    assert!((NAMES_KEPT..2 * NAMES_KEPT).contains(&edited.objects.len()));
    assert!((edited.after + 1..=5000).all(|number| edited.objects[&key(number)] == number));
}

#[test]
fn few_names_are_kept_of_edits_that_another_replica_has() {
    use crate::rig::{ME, NEIGHBOUR, Rig, edits};
    for (author, kept) in [(ME, 1000), (NEIGHBOUR, SHARED_NAMES_KEPT)] {
        let mut rig = Rig::new(crate::Tenant::founder(ME));
        let origin = edits(author, 1).iter().next().unwrap().origin;
        for number in 1..=1000 {
            let seen = Seen::from_iter([Dot { origin, number }]);
            rig.replica().note_stored_edits(&Key::new('l', &number.to_string()), &seen);
        }
        rig.shard.replica.log_unspread_edits(&mut rig.cx);
        let edited = &rig.replica().unspread_edits.named[&origin];
        assert_eq!((edited.objects.len(), edited.after), (kept, 1000 - kept as u64));
    }
}
