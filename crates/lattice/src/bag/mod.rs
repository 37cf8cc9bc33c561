//! A bag of named quantities, as two points in one lattice. Lists and counters are built on it.
//!
//! Every edit, a removal too, is a *row* of its item, and a join is a union of rows. What an item shows is a function
//! of its rows. Both points share one copy of them: a row is agreed if `agreed` has seen its dot. Only an entry takes
//! rows away, and a dot that is seen is never taken again, so no stale delta brings one back.
//!
//! - [`row`] is one edit, [`prepare`] makes it, and [`names`] tells whether it is a repeat;
//! - [`replay`] gives a repeat a place among the edits of its new writer;
//! - [`newest`] finds the edits that a token names;
//! - [`tally`] says which edits stand, [`blind`] what a decrease that named nothing takes, and [`sum`] adds those up;
//! - [`late`] keeps a removal's first copy from taking what was added after its repeat;
//! - [`past`] adds up only what one decrease saw, and [`order`] finds the edits that another saw;
//! - [`long`] stands in for those where an item has many edits, and [`shrink`] spares it a pass for each decrease;
//! - [`pile`] has the rows of one item, and [`shelf`] keeps the piles in the form that [`packed`] gives them;
//! - [`dense`] is the shorter form in which a long pile is stored, and [`archive`] keeps its spent rows so in memory;
//! - [`pages`] does the same for its older standing rows, and [`compact`] and [`copies`] keep their tally small;
//! - [`delta`] takes differences and joins them;
//! - [`collect`] drops what no replica needs any more, by [`forget`] and [`fold`], which keeps [`shares`] around a gap;
//! - [`stale`] places an edit that comes after what it saw was summed or forgotten;
//! - [`retired`] keeps the version vectors short;
//! - [`shadow`] saves an edit whose predecessor is lost.

mod archive;
mod blind;
mod collect;
mod compact;
mod copies;
mod delta;
mod dense;
mod fold;
mod forget;
mod late;
mod long;
mod names;
mod newest;
mod order;
mod packed;
mod pages;
mod past;
mod pile;
mod prepare;
mod replay;
mod retired;
mod row;
mod shadow;
mod shares;
mod shelf;
mod shrink;
mod stale;
mod sum;
mod tally;
mod writers;

use std::cell::{LazyCell, OnceCell};

use collect::Collected;
use names::NameIndex;
use newest::Newest;
use packed::Coder;
pub(crate) use packed::name_of_change;
use retired::Retired;
use row::{Clear, Context, Row};
pub(crate) use row::{Kind, fingerprint};
pub use shadow::{changes_of_delta, shadow_of_change};
use shelf::Shelf;
use stale::Firsts;

use crate::points::Points;
use crate::wire::{Put, Reader, is_text};
use crate::{Dot, Malformed, Point, Purpose, Seen};

/// The longest name of an item, in bytes.
pub const MAX_NAME: usize = 256;
/// A list that shows this many items takes no new one. Merging never refuses.
pub const MAX_ITEMS: usize = 50_000;
/// Nor does a list whose items would take more bytes than this. Items at zero count, and removed ones do not.
pub const MAX_ITEM_BYTES: usize = 16 << 20;
/// What an item counts for beside its name. The rest of its rows is only kept for other replicas, or for late tokens.
pub const ITEM_OVERHEAD: usize = 64;
/// A bag that stores this many edits behind gaps in their writers' numbers takes no more such.
/// With the longest names they take about 5 MiB.
pub const MAX_BEHIND_GAPS: usize = 16_384;
/// Nor does one that remembers this many writers take another. They take about 1 MiB.
pub const MAX_WRITERS: usize = 65_536;
/// Removes may go this far beyond both, so that a bag which is full can still be emptied.
pub const ROOM_FOR_REMOVES: usize = 1024;

#[inline]
pub(crate) fn is_name(bytes: &[u8]) -> bool {
    (1..=MAX_NAME).contains(&bytes.len()) && is_text(bytes)
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Bag {
    seen: Points,
    shelf: Shelf,
    /// How many rows are not agreed, and how many no collection has looked at as old.
    fresh: u32,
    young: u32,
    /// The checkouts that some row, here or on its way, may still need to be told of. Oldest first.
    clears: Vec<Clear>,
    collected: Option<Box<Collected>>,
    retired: Retired,
    /// Some row may be [ahead of](Row::is_ahead_of) `agreed`.
    has_row_ahead: bool,
    names: Option<Box<NameIndex>>,
    newest: OnceCell<Box<Newest>>,
}

impl Bag {
    pub fn decode(mut reader: Reader) -> Result<Self, Malformed> {
        let seen = Points::read(&mut reader)?;
        let retired = Retired::read(&mut reader, &seen)?;
        let (clears, collected) = (read_clears(&mut reader)?, Collected::read(&mut reader, &seen.agreed)?);
        let bag = Self { seen, retired, clears, collected, ..Self::default() };
        let (mut fresh, mut young, mut has_row_ahead) = (0, 0, false);
        let shelf = Shelf::decode(reader, bag.context(), |row| {
            fresh += u32::from(!bag.seen.agreed.has(row.dot));
            young += u32::from(!bag.collected().is_old(row.dot));
            has_row_ahead |= row.is_ahead_of(&bag.seen.agreed);
        })?;
        Ok(Self { shelf, fresh, young, has_row_ahead, ..bag })
    }

    /// Must come last in an object's bytes.
    pub fn encode(&self, out: &mut Vec<u8>) {
        self.seen.write(out);
        self.retired.write(&self.seen, out);
        put_clears(&self.clears, out);
        Collected::write(self.collected.as_deref(), &self.seen.agreed, out);
        self.shelf.encode(&self.seen.merged, out);
    }

    pub fn is_agreed_uncounted(&self) -> bool {
        self.shelf.is_agreed_uncounted(self.context())
    }

    pub fn edits_to_encode(&self) -> usize {
        self.shelf.rows_to_encode(&self.seen.merged)
    }

    pub fn heap_bytes(&self) -> usize {
        let beside = self.collected.as_ref().map_or(0, |it| it.heap_bytes())
            + self.names.as_ref().map_or(0, |it| it.heap_bytes())
            + self.newest.get().map_or(0, |it| it.heap_bytes())
            + self.clears.capacity() * size_of::<Clear>();
        self.seen.heap_bytes() + self.shelf.heap_bytes() + self.retired.heap_bytes() + beside
    }

    pub fn warm_up(&mut self) {
        if self.names.is_none() && !self.shelf.is_small() {
            self.names = Some(Box::new(NameIndex::of(&self.shelf, &self.seen.merged, self.collected())));
        }
        if self.shelf.has_tall() {
            // A tall pile keeps most of what it writes.
            self.shelf.encode(&self.seen.merged, &mut Vec::new());
        }
    }

    pub fn prefetch(&self, purpose: Purpose) {
        self.shelf.prefetch(purpose);
        if purpose != Purpose::View {
            self.collected.as_deref().map(crate::prefetch);
        }
    }

    pub fn seen(&self, point: Point) -> &Seen {
        self.retired.outer().unwrap_or(&self.seen).at(point)
    }

    fn context(&self) -> Context<'_> {
        Context {
            agreed: &self.seen.agreed,
            merged: &self.seen.merged,
            retired: &self.retired,
            clears: &self.clears,
        }
    }

    fn shelf_mut(&mut self) -> (Context<'_>, &mut Shelf) {
        let Self { seen: Points { agreed, merged }, retired, clears, shelf, .. } = self;
        (Context { agreed, merged, retired, clears }, shelf)
    }

    /// Below zero if decreases outweigh what they decreased.
    pub fn sum(&self, item: &[u8], point: Point) -> i128 {
        let cx = self.context();
        let (summary, pile) = self.shelf.get(item, cx.merged);
        let is_as_merged = point == Point::Merged || pile.count_fresh(cx.agreed) == 0;
        if is_as_merged && (summary.quantity > 0 || !summary.stands) {
            return summary.quantity.into();
        }
        pile.value(cx, point)
    }

    /// Writes the sized name and the quantity of each item that shows, with ASCII numbers.
    pub fn view(&self, point: Point, out: &mut Vec<u8>) {
        self.shelf.view(self.context(), if self.fresh == 0 { Point::Merged } else { point }, out);
    }

    pub fn view_bytes(&self) -> usize {
        self.shelf.view_bytes()
    }

    /// A collection unpacks one pile at a time, and tallies the standing rows of a tall one several times over.
    pub fn bytes_per_young_edit(&self) -> usize {
        const PACKED_BYTES: usize = 128;
        const TALLIED_BYTES: usize = 1024;
        let standing = self.shelf.tall_size().standing;
        (standing * TALLIED_BYTES / self.young.max(1) as usize).clamp(PACKED_BYTES, TALLIED_BYTES)
    }

    pub fn collectable_bytes(&self) -> usize {
        let beside_items = self.heap_bytes().saturating_sub(self.shelf.weight());
        beside_items.min(self.young as usize * self.bytes_per_young_edit())
    }

    pub fn unagreed_edits(&self) -> usize {
        self.fresh as usize
    }

    /// An empty change is only seen.
    #[inline]
    pub fn apply(&mut self, dot: Dot, author: &Seen, change: &[u8]) -> Result<(), Malformed> {
        let mut rest = Reader(change);
        let row =
            (!change.is_empty()).then(|| Coder::new(author).read_content(&mut rest, dot)).transpose()?;
        let is_sound = row.as_ref().is_none_or(|row| row.kind != Kind::Fold && is_name(rest.0));
        if self.seen.merged.has(dot) || !dot.is_edit() || !is_sound {
            return Err(Malformed);
        }
        self.see(std::iter::once(dot));
        self.retired.see(dot);
        if let Some(row) = row.and_then(|row| self.admit(row)) {
            self.insert(rest.0, &mut [row]);
        }
        Ok(())
    }

    /// A replica with an old or empty disk cannot refuse a copy of an edit whose row may be long gone.
    #[inline]
    fn admit(&self, mut row: Row) -> Option<Row> {
        let is_repeat = row.name.by_number && self.collected().has_forgotten(row.name);
        (!is_repeat || row.become_echo()).then_some(row)
    }

    /// Shrinks new blind decreases by the increases that they found and that are [forgotten](stale) here.
    #[inline]
    fn shrink_by_forgotten(&self, item: &[u8], rows: &mut [Row]) {
        let (cx, collected) = (self.context(), self.collected());
        let pile = || self.shelf.get(item, cx.merged).1;
        let firsts = LazyCell::new(|| Firsts::of(&pile().rows()));
        stale::shrink_by_forgotten(rows, |dot| {
            // The collections lose track of an origin that is retired, and a disk that returns may bring it back.
            let is_untracked = cx.agreed.retirements() > 0 && !collected.is_old(Dot { number: 1, ..dot });
            (collected.is_old(dot) || is_untracked)
                && pile().tally(cx, Point::Merged, |scene, tally| tally.increase(scene, dot).is_none())
                && firsts.has_none_through(dot)
        });
    }

    /// Stores rows whose dots `merged` has just seen, as fresh ones.
    #[inline]
    fn insert(&mut self, item: &[u8], rows: &mut [Row]) {
        self.shrink_by_forgotten(item, rows);
        if let Some(index) = &mut self.names {
            rows.iter().for_each(|row| index.note(row.name, Collected::or_nothing(&self.collected)));
        }
        if let Some(newest) = self.newest.get_mut() {
            rows.iter().for_each(|row| newest.note(item, row));
        }
        self.has_row_ahead |= rows.iter().any(|row| row.is_ahead_of(&self.seen.agreed));
        self.fresh = self.fresh.saturating_add(rows.len() as u32);
        self.young = self.young.saturating_add(rows.len() as u32);
        let (cx, shelf) = self.shelf_mut();
        shelf.insert(cx, item, rows);
    }

    /// Removes every agreed edit.
    pub fn clear_agreed(&mut self, turn: u64) {
        self.add_clears(vec![Clear { turn, seen: self.seen.agreed.clone() }]);
    }

    fn add_clears(&mut self, clears: Vec<Clear>) {
        let Some(removed) = clears.last().map(|last| last.seen.clone()) else { return };
        if self.clears.is_empty() {
            self.clears = clears;
        } else {
            self.clears.extend(clears);
        }
        let (cx, shelf) = self.shelf_mut();
        shelf.clear(cx, &removed);
    }

    /// The only way in which `merged` may gain an origin, since packed rows depend on the origins' places.
    #[inline]
    fn see(&mut self, dots: impl Iterator<Item = Dot>) {
        let mut old = None;
        for dot in dots {
            if old.is_none() && self.seen.merged.get(dot.origin) == 0 {
                old = Some(self.seen.merged.clone());
            }
            self.seen.merged.add(dot);
        }
        if let Some(old) = old {
            self.shelf.repack(&old, &self.seen.merged);
            self.newest.get_mut().into_iter().for_each(|newest| newest.keep_within(&self.seen.merged));
            // The tallies of tall piles have left out what their rows know of a shadow that was not there.
            if self.seen.merged.iter().any(|dot| dot.origin.is_shadow() && old.get(dot.origin) == 0) {
                let (cx, shelf) = self.shelf_mut();
                shelf.rebuild(cx);
            }
        }
    }
}

fn put_clears(clears: &[Clear], out: &mut Vec<u8>) {
    out.put_number(clears.len() as u64);
    for clear in clears {
        out.put_number(clear.turn);
        out.put_seen(&clear.seen);
    }
}

fn read_clears(reader: &mut Reader) -> Result<Vec<Clear>, Malformed> {
    (0..reader.number()?).map(|_| Ok(Clear { turn: reader.number()?, seen: reader.seen()? })).collect()
}
