//! The rows of one item, at both points at once: those whose dots `agreed` has seen are agreed.

use std::borrow::Cow;

use super::packed::{Label, Packed, Unpacker};
use super::row::{Context, Detail, Kind, Row};
use super::sum::Scene;
use super::tally::Tally;
use crate::wire::clamp;
use crate::{EditName, Point, Seen};

/// An item with more rows than this is *tall*: it is kept unpacked, with running tallies.
pub(super) const TALL: usize = 32;

/// What `merged` makes of an item.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Summary {
    /// A sum below zero shows as 0.
    pub quantity: i64,
    /// Some edit of it stands.
    pub stands: bool,
}

impl Summary {
    pub fn of(tally: &Tally) -> Self {
        Self { quantity: clamp(tally.value()).max(0), stands: !tally.standing().is_empty() }
    }

    /// After one more row that came after all the others, as nearly every row does. That needs no tally.
    #[inline]
    fn followed_by(self, row: &Row) -> Option<Self> {
        let plus = |amount| Self {
            quantity: self.quantity.saturating_add(amount).max(0),
            stands: self.stands || row.counts(),
        };
        match (row.kind, &row.detail) {
            _ if row.is_void => None,
            (Kind::Remove | Kind::Set, _) => Some(Self { quantity: row.amount, stands: row.counts() }),
            (Kind::Add | Kind::Change, Detail::None) => Some(plus(row.amount)),
            (Kind::Change, Detail::Named { parts, overdraft }) => {
                let taken = parts.iter().fold(*overdraft, |sum, (_, part)| sum.saturating_add(*part));
                Some(plus(taken.saturating_neg()))
            }
            _ => None,
        }
    }

    /// The summary once `new` is appended to the packed rows, if that is all there is to it.
    /// Leaves `rows` ready to write it.
    #[inline]
    pub fn appending(self, cx: Context, rows: &mut Unpacker, new: &Row) -> Option<Self> {
        let (mut count, mut parts_found) = (0, 0);
        let parts = new.parts();
        for row in rows.by_ref() {
            let is_twin = new.twin_key().is_some() && row.twin_key() == new.twin_key();
            // A fold may have summed rows around some that are still here, and a void row's worth is not its own.
            if is_twin || row.is_void || row.kind == Kind::Fold {
                return None;
            }
            if row.depth >= new.depth || !cx.knows(new, &row) || cx.knows(&row, new) {
                return None;
            }
            // A part may have ended with a twin of its increase: one that a checkout took, or that the new row's replica
            // lacked. The row would still know that twin, by its writer's number.
            // And a blind decrease may yield to it.
            let is_doubtful =
                || !cx.covers(&new.saw, &row) || cx.is_cleared(&row, u64::MAX) || row.blind().is_some();
            if !parts.is_empty() && is_doubtful() {
                return None;
            }
            count += 1;
            parts_found += parts.iter().filter(|(dot, _)| *dot == row.dot && row.increases() > 0).count();
        }
        self.followed_by(new).filter(|_| count < TALL && parts_found == parts.len())
    }
}

#[derive(Clone, Debug)]
pub(super) struct Tall {
    /// In the order of their arrival.
    rows: Vec<Row>,
    /// Those that are not agreed.
    fresh: Vec<usize>,
    extent: Extent,
    agreed: Tally,
    merged: Tally,
}

/// How far an item's rows go.
#[derive(Clone, Debug, Default)]
pub(super) struct Extent {
    pub dots: Seen,
    pub depth: u64,
}

impl Extent {
    fn include(&mut self, row: &Row) {
        row.dots().for_each(|dot| _ = self.dots.add(dot));
        self.depth = self.depth.max(row.depth);
    }
}

impl Tall {
    pub fn new(cx: Context, rows: Vec<Row>) -> Self {
        let (agreed, fresh): (Vec<_>, _) = (0..rows.len()).partition(|at| cx.agreed.has(rows[*at].dot));
        let (scene, mut extent) = (Scene { rows: &rows, cx }, Extent::default());
        rows.iter().for_each(|row| extent.include(row));
        let (agreed, merged) = (Tally::of(scene, agreed.into_iter()), Tally::of(scene, 0..rows.len()));
        Self { rows, fresh, extent, agreed, merged }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn summary(&self) -> Summary {
        Summary::of(&self.merged)
    }

    /// Takes rows into `merged`. Those that `agreed` has seen follow with [`agree`](Self::agree).
    pub fn extend(&mut self, cx: Context, new: impl Iterator<Item = Row>) {
        let first = self.rows.len();
        self.rows.extend(new.inspect(|row| self.extent.include(row)));
        self.fresh.extend(first..self.rows.len());
        self.merged.extend(Scene { rows: &self.rows, cx }, first..self.rows.len());
    }

    /// Follows `agreed`, which has seen more.
    pub fn agree(&mut self, cx: Context) {
        let rows = &self.rows;
        let mut agreed: Vec<_> = self.fresh.extract_if(.., |at| cx.agreed.has(rows[*at].dot)).collect();
        agreed.sort_unstable_by_key(|at| rows[*at].place());
        self.agreed.extend(Scene { rows, cx }, agreed.into_iter());
    }

    /// Follows a checkout.
    pub fn refresh(&mut self, cx: Context) {
        self.agreed.refresh(Scene { rows: &self.rows, cx });
        self.merged.refresh(Scene { rows: &self.rows, cx });
    }
}

/// An item's rows, in whichever form they are kept.
#[derive(Clone, Copy)]
pub(super) enum Pile<'a> {
    Packed(Packed<'a>),
    Tall(&'a Tall),
}

impl<'a> Pile<'a> {
    pub fn rows(self) -> Cow<'a, [Row]> {
        match self {
            Self::Packed(packed) => Cow::Owned(packed.rows().collect()),
            Self::Tall(tall) => Cow::Borrowed(&tall.rows),
        }
    }

    /// Shows `look` the rows, with their tally at one point.
    pub fn tally<T>(self, cx: Context, point: Point, look: impl FnOnce(Scene, &Tally) -> T) -> T {
        let rows = self.rows();
        let scene = Scene { rows: &rows, cx };
        match (self, point) {
            (Self::Tall(tall), Point::Agreed) => look(scene, &tall.agreed),
            (Self::Tall(tall), Point::Merged) => look(scene, &tall.merged),
            (Self::Packed(_), _) => {
                let members =
                    (0..rows.len()).filter(|at| point == Point::Merged || cx.agreed.has(rows[*at].dot));
                look(scene, &Tally::of(scene, members))
            }
        }
    }

    /// Also says whether a removal follows the edit with this name, by their writer's numbers.
    #[inline]
    pub fn extent(self, name: EditName) -> (Extent, bool) {
        match self {
            Self::Tall(tall) => (tall.extent.clone(), tall.merged.removals().follow(name)),
            Self::Packed(packed) => {
                let (mut extent, mut is_removed) = (Extent::default(), false);
                for row in packed.rows() {
                    extent.include(&row);
                    is_removed |= row.is_removal() && row.name.follows(name) == Some(true);
                }
                (extent, is_removed)
            }
        }
    }

    #[inline]
    pub fn count_fresh(self, agreed: &Seen) -> usize {
        match self {
            Self::Packed(packed) => packed.dots().filter(|dot| !agreed.has(*dot)).count(),
            Self::Tall(tall) => tall.fresh.len(),
        }
    }

    #[inline]
    pub fn for_each_label(self, visit: impl FnMut(Label)) {
        let label = |row: &Row| Label { dot: row.dot, name: row.name, is_fold: row.kind == Kind::Fold };
        match self {
            Self::Packed(packed) => packed.labels().for_each(visit),
            Self::Tall(tall) => tall.rows.iter().map(label).for_each(visit),
        }
    }

    pub fn has_twin_of(self, row: &Row) -> bool {
        match self {
            Self::Packed(packed) => packed.rows().any(|other| other.twin_key() == row.twin_key()),
            Self::Tall(tall) => !tall.merged.copies_of(row).is_empty(),
        }
    }
}

impl Tall {
    /// The rows that `since` lacks, in the order in which they are stored.
    pub fn beyond(&self, agreed: &Seen, since: &Seen) -> Vec<&Row> {
        let mut rows: Vec<_> = match since.covers(agreed) {
            true => self.fresh.iter().map(|at| &self.rows[*at]).collect(),
            false => self.rows.iter().collect(),
        };
        rows.retain(|row| !since.has(row.dot));
        rows.sort_unstable_by_key(|row| row.place());
        rows
    }
}
