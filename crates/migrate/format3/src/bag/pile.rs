//! The rows of one item, at both points at once: those whose dots `agreed` has seen are agreed.

use std::borrow::Cow;
use std::cell::{OnceCell, RefCell};

use super::archive::{Archive, Segment, is_plain_increase};
use super::dense::Prefix;
use super::packed::{Label, Packed};
use super::pages::Pages;
use super::row::{Context, Kind, Row, Rows};
use super::sum::Scene;
use super::tally::Tally;
use crate::wire::clamp;
use crate::{Dot, Point, Seen};

/// An item with more rows than this is *tall*: it is kept unpacked, with running tallies.
pub(super) const TALL: usize = 32;
/// So many of a tall pile's newest rows are never archived, since late rows mostly depend on those.
const RECENT_ROWS: usize = 64;
/// Of a backlog that arrives at once, so many of the newest go into a segment of their own. Late rows take back only that.
const LATE_ROWS: usize = 512;
/// After a failure to archive, a pile waits until it has grown by one part in this many. That pays for the next try.
const RETRY_SHARE: usize = 64;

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
}

#[derive(Clone, Debug, Default)]
pub(super) struct Tall {
    /// Those that are not archived, about in the order of their arrival. The tallies are of these.
    rows: Pages,
    /// Those of them that are not agreed.
    fresh: Vec<usize>,
    archive: Archive,
    /// Archiving waits until there are so many rows.
    next_try: usize,
    extent: Extent,
    /// Most piles are never asked for it.
    agreed: OnceCell<Tally>,
    merged: Tally,
    /// The stored form of all rows below this depth. Writing them again at each checkpoint would stall the thread for longer
    /// and longer while a replica is absent.
    stored: RefCell<Option<Box<(Prefix, u64)>>>,
    size: Size,
}

/// Of some tall piles.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Size {
    pub heap_bytes: usize,
    /// Archived ones too.
    pub standing: usize,
}

impl Size {
    /// Follows one of them.
    pub fn change(&mut self, before: Self, after: Self) {
        self.heap_bytes = self.heap_bytes + after.heap_bytes - before.heap_bytes;
        self.standing = self.standing + after.standing - before.standing;
    }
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
        let mut tall = Self::default();
        rows.iter().for_each(|row| tall.extent.include(row));
        tall.count_anew(cx, rows);
        tall.tidy(cx);
        tall
    }

    fn count_anew(&mut self, cx: Context, rows: Vec<Row>) {
        (self.agreed, self.merged) = Default::default();
        self.fresh = (0..rows.len()).filter(|at| !cx.agreed.has(rows[*at].dot)).collect();
        self.merged = Tally::of(Scene { rows: &rows, cx }, 0..rows.len());
        self.rows = rows.into();
    }

    /// As of its last change.
    pub fn size(&self) -> Size {
        self.size
    }

    pub fn summary(&self) -> Summary {
        let quantity = clamp(self.merged.value() + self.archive.total_before(None, Point::Merged)).max(0);
        Summary {
            quantity,
            stands: !self.merged.standing().is_empty() || self.archive.first_standing().is_some(),
        }
    }

    /// Archives once that would take out about half of the rows, so that each is counted anew only a few times.
    fn tidy(&mut self, cx: Context) {
        let (len, standing) = (self.rows.len(), self.merged.standing().len());
        let is_mostly_spent = len >= 2 * (standing + RECENT_ROWS) && self.archive.first_standing().is_none();
        if is_mostly_spent && len >= self.next_try {
            if len >= 4 * (standing + LATE_ROWS) {
                self.archive_spent(cx, LATE_ROWS);
            }
            let (has_archived, len) = (self.archive_spent(cx, RECENT_ROWS), self.rows.len());
            self.next_try = if has_archived { 0 } else { len + 1 + len / RETRY_SHARE };
        } else if standing >= 3 * RECENT_ROWS && len >= self.next_try {
            self.next_try = if self.archive_increases(cx) { 0 } else { len + 1 + len / RETRY_SHARE };
        }
        self.pack();
    }

    /// Must end every change, since reading a row may have opened its page.
    fn pack(&mut self) {
        self.rows.pack();
        let row = size_of::<Row>() + size_of::<Dot>() * self.extent.dots.iter().len();
        self.size.standing = self.merged.standing().len() + self.archive.standing();
        self.size.heap_bytes = size_of::<Self>()
            + self.rows.heap_bytes(row)
            + size_of_val(&self.fresh[..])
            + self.merged.heap_bytes()
            + self.agreed.get().map_or(0, Tally::heap_bytes)
            + self.stored.get_mut().as_ref().map_or(0, |stored| stored.0.heap_bytes())
            + self.archive.heap_bytes();
    }

    /// Archives the older rows that are spent among themselves, unless another row depends on one. Says whether it did.
    fn archive_spent(&mut self, cx: Context, recent: usize) -> bool {
        let rows = &self.rows.all();
        let (scene, is_older) = (Scene { rows, cx }, older_rows(cx, rows, recent));
        let older = || (0..rows.len()).filter(|at| is_older[*at]);
        if older().count() < recent / 2 {
            return false;
        }
        let standing = |tally: &Tally| {
            let mut stands = vec![false; rows.len()];
            tally.standing().iter().flat_map(|edit| edit.copies()).for_each(|at| stands[at] = true);
            stands
        };
        let (stands, stood) = (standing(&self.merged), standing(&Tally::uncounted(scene, older())));
        // A fold is worth less while a removal that took a part of it is beside it.
        let fold = (0..rows.len()).find(|at| rows[*at].kind == Kind::Fold && (stands[*at] || stood[*at]));
        let takes_from_fold = |row: &Row| {
            row.is_removal()
                && fold.is_some_and(|at| row.found().iter().any(|(dot, _)| rows[at].may_sum(*dot)))
        };
        // A blind decrease may shrink by an echo that no removal knows.
        let goes = |at: usize| {
            is_older[at] && !stands[at] && !stood[at] && !rows[at].is_echo() && !takes_from_fold(&rows[at])
        };
        let spent: Vec<_> = older().filter(|at| goes(*at)).map(|at| &rows[at]).collect();
        if spent.len() < older().count() / 4 {
            return false;
        }
        let mut segment = Segment::new(cx, &spent, &Vec::from_iter(older().map(|at| &rows[at])), rows);
        let newer = (0..rows.len()).rev().filter(|at| !is_older[*at]).map(|at| &rows[at]);
        let removals = Vec::from_iter(
            newer.filter(|row| is_only_copy_of_removal(scene, row, &self.merged, &self.archive)),
        );
        let mut depends = |at: usize| {
            let row = &rows[at];
            let has_older_twin = || self.merged.copies_of(scene, row).iter().any(|twin| is_older[*twin]);
            segment.may_spend(row)
                || stands[at] && segment.may_shrink(cx, row) && !segment.clear_by(cx, row, removals.iter().copied())
                || !is_older[at] && row.is_removal() && has_older_twin()
                // A decrease that names such a row would seem to name the fold.
                || row.kind == Kind::Fold && spent.iter().any(|it| row.saw.has(it.dot))
        };
        // What such a row knows grows with `agreed`.
        let is_ahead = |row: &&Row| row.is_ahead_of(cx.agreed);
        if spent.iter().any(is_ahead) || (0..rows.len()).any(|at| !goes(at) && depends(at)) {
            return false;
        }
        self.archive.push(segment, &spent);
        let rest = (0..rows.len()).filter(|at| !goes(*at)).map(|at| rows[at].clone()).collect();
        self.count_anew(cx, rest);
        true
    }

    /// Archives the older increases, unless a decrease stands. Says whether it did.
    fn archive_increases(&mut self, cx: Context) -> bool {
        let standing = self.merged.standing();
        let decreases = |row: &Row| row.amount < 0 && row.kind != Kind::Count || !row.shares().is_empty();
        if standing.iter().rev().any(|edit| decreases(self.rows.row(edit.row))) {
            return false;
        }
        let rows = &self.rows.all();
        let mut goes = vec![false; rows.len()];
        for edit in standing.iter().filter(|edit| edit.twins.is_empty()) {
            goes[edit.row] = edit.row + RECENT_ROWS < rows.len() && is_plain_increase(&rows[edit.row]);
        }
        let going: Vec<_> = (0..rows.len()).filter(|at| goes[*at]).map(|at| &rows[at]).collect();
        if going.len() < rows.len() / 4 {
            return false;
        }
        self.archive.push(Segment::of_increases(cx, &going, rows), &going);
        let rest = (0..rows.len()).filter(|at| !goes[*at]).map(|at| rows[at].clone()).collect();
        self.count_anew(cx, rest);
        true
    }

    /// Shows `look` the tally of the unarchived rows, and of the archived ones from the `first` segment on.
    fn tally<T>(
        &self,
        cx: Context,
        point: Point,
        first: Option<usize>,
        look: impl FnOnce(Scene, &Tally) -> T,
    ) -> T {
        let Some(first) = first else {
            let scene = Scene { rows: &self.rows, cx };
            return match point {
                Point::Merged => look(scene, &self.merged),
                Point::Agreed => {
                    // It reads every row, and no change may follow to close their pages.
                    let count = || tally_at(Scene { rows: &self.rows.all(), cx }, point);
                    look(scene, self.agreed.get_or_init(count))
                }
            };
        };
        let rows: Vec<_> =
            self.archive.rows_from(first).chain(self.rows.iter().map(Cow::into_owned)).collect();
        look(Scene { rows: &rows, cx }, &tally_at(Scene { rows: &rows, cx }, point))
    }

    fn first_partly_counted(&self, cx: Context, point: Point) -> Option<usize> {
        (point == Point::Agreed).then(|| self.archive.first_partly_agreed(cx.agreed)).flatten()
    }
}

/// All but the last so many rows, and the last so many that the very last did not see. After a cut, those are the
/// newest of each side.
fn older_rows(cx: Context, rows: &[Row], recent: usize) -> Vec<bool> {
    let mut is_older = vec![true; rows.len()];
    let newest_first = (0..rows.len()).rev();
    let unseen = newest_first.clone().filter(|at| !cx.had(&rows[rows.len() - 1], &rows[*at]));
    newest_first.take(recent).chain(unseen.take(recent)).for_each(|at| is_older[at] = false);
    is_older
}

fn is_only_copy_of_removal(scene: Scene, row: &Row, tally: &Tally, archive: &Archive) -> bool {
    row.is_removal() && tally.copies_of(scene, row).len() + archive.count_twins(row) <= 1
}

fn tally_at(scene: Scene, point: Point) -> Tally {
    let counts = |at: &usize| point == Point::Merged || scene.cx.agreed.has(scene.rows[*at].dot);
    Tally::of(scene, (0..scene.rows.len()).filter(counts))
}

/// An item's rows, in whichever form they are kept.
#[derive(Clone, Copy)]
pub(super) enum Pile<'a> {
    Packed(Packed<'a>),
    Tall(&'a Tall),
}

impl<'a> Pile<'a> {
    /// Shows `look` the tally at one point, with its rows. Spent rows on which nothing depends may be left out.
    pub fn tally<T>(self, cx: Context, point: Point, look: impl FnOnce(Scene, &Tally) -> T) -> T {
        match self {
            Self::Tall(tall) => {
                let needed = [tall.first_partly_counted(cx, point), tall.archive.first_standing()];
                tall.tally(cx, point, needed.into_iter().flatten().min(), look)
            }
            Self::Packed(packed) => {
                let rows: Vec<_> = packed.rows().collect();
                look(Scene { rows: &rows, cx }, &tally_at(Scene { rows: &rows, cx }, point))
            }
        }
    }

    /// That of its tally, without unpacking archived increases.
    pub fn value(self, cx: Context, point: Point) -> i128 {
        match self {
            Self::Tall(tall) => {
                let first = tall.first_partly_counted(cx, point);
                tall.tally(cx, point, first, |_, tally| tally.value())
                    + tall.archive.total_before(first, point)
            }
            Self::Packed(_) => self.tally(cx, point, |_, tally| tally.value()),
        }
    }

    #[inline]
    pub fn count_fresh(self, agreed: &Seen) -> usize {
        match self {
            Self::Packed(packed) => packed.dots().filter(|dot| !agreed.has(*dot)).count(),
            Self::Tall(tall) => tall.fresh.len() + tall.archive.fresh(),
        }
    }

    #[inline]
    pub fn for_each_label(self, visit: impl FnMut(Label)) {
        match self {
            Self::Packed(packed) => packed.labels().for_each(visit),
            Self::Tall(tall) => {
                let archived = tall.archive.rows_from(0).map(|row| Label::of(&row));
                archived.chain(tall.rows.iter().map(|row| Label::of(&row))).for_each(visit)
            }
        }
    }
}
