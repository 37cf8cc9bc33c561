//! The older rows of a tall pile, as bytes.
//!
//! No row is forgotten while a replica is absent, and an unpacked one takes twenty times its stored size. So rows that
//! no longer stand are put away here in their [dense](super::dense) form, and left out of the pile's tallies.
//!
//! Leaving a row out gives a wrong quantity if another row *depends* on it. There are three ways to:
//! - to be its twin;
//! - to be known to it, if it is a removal;
//! - to be a blind decrease that did not have it and its removal, and so may shrink by it.
//!
//! Each segment keeps enough to rule those out. When it cannot, the pile takes that segment and all later ones back.
//!
//! While no decrease of an item stands, its quantity is a plain sum. Its older increases are then put away too, in segments
//! that keep their total. Whatever is not another such increase depends on those, and so does a checkout.
//!
//! None of this is part of the state: a pile has the same rows, quantities and stored bytes whatever is archived.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::quality::FixedState;

use super::dense;
use super::forget::Earliest;
use super::row::{Context, Kind, Row};
use crate::{Dot, EditName, Numbered, Point, Seen};

/// Oldest first. No row of a later segment, and none that counts outside them, depends on a row of an earlier one.
#[derive(Clone, Debug, Default)]
pub(super) struct Archive(Vec<Segment>);

#[derive(Clone, Debug, Default)]
pub(super) struct Segment {
    runs: Vec<Run>,
    run_bytes: usize,
    len: usize,
    /// What its rows add to the quantity, if they are increases that stand. Such segments come last.
    total: Option<i128>,
    /// How many of its rows are not agreed.
    fresh: usize,
    /// The sorted [fingerprints](fingerprint) of its rows, and of the ids that its removals name.
    fingerprints: Vec<u64>,
    /// Covers its rows.
    dots: Seen,
    /// To have had these dots, and the checkouts up to this turn, is to have found all its rows spent.
    spent_by: (Seen, u64),
    /// Covers every row that the pile had outside the archive when this was made.
    relies_on: Seen,
    /// What its removals saw, and the highest number of each of their writers.
    removed: Seen,
    removed_below: HashMap<u64, u64>,
    /// What its removals saw by name, and the dots of those that have a writer. Any of those may have another copy.
    named: Seen,
    numbered: Seen,
    /// Of its spent increases: each writer's highest number and dots, and the dots of the folds.
    writers: HashMap<u64, (u64, Seen)>,
    folds: Seen,
}

/// Rows that are written by themselves, so that segments are joined without reading them.
#[derive(Clone, Debug)]
pub(super) struct Run {
    bytes: Box<[u8]>,
    /// Of its deepest row.
    depth: u64,
    len: usize,
    /// The first and the last dot of each origin. A few recent edits must not cost the unpacking of a whole backlog.
    firsts: Box<[Dot]>,
    lasts: Seen,
}

impl Run {
    pub fn of(rows: &[&Row]) -> Self {
        let (mut bytes, mut firsts) = (Vec::new(), Earliest::default());
        dense::put_rows(&mut bytes, &Seen::NONE, rows.iter().copied());
        rows.iter().for_each(|row| _ = firsts.include_dot(row.dot));
        Self {
            bytes: bytes[..].into(),
            depth: rows.iter().map(|row| row.depth).max().unwrap_or(0),
            len: rows.len(),
            firsts: firsts.dots().collect(),
            lasts: rows.iter().map(|row| row.dot).collect(),
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.bytes.len() + 2 * size_of_val(&self.firsts[..])
    }

    pub fn rows(&self) -> Vec<Row> {
        dense::read_rows(&self.bytes, &Seen::NONE).expect("a run reads what it wrote")
    }
}

/// Equal for twins.
fn fingerprint(row: &Row) -> Option<u64> {
    row.twin_key().map(|key| FixedState::default().hash_one(key))
}

/// Whether it just adds its amount, as long as no decrease of its item stands. A counter's amount may be negative.
pub(super) fn is_plain_increase(row: &Row) -> bool {
    !row.is_void
        && (row.kind == Kind::Count || matches!(row.kind, Kind::Add | Kind::Change) && row.amount >= 0)
}

fn dots_of<'a>(rows: impl Iterator<Item = &'a Row>) -> Seen {
    rows.flat_map(Row::dots).collect()
}

impl Segment {
    /// The `rows` are spent in a pile of just the `older` ones. `all` are those and the newer ones.
    pub fn new(cx: Context, rows: &[&Row], older: &[&Row], all: &[Row]) -> Self {
        let removals = older.iter().copied().filter(|row| row.is_removal());
        let is_any_cleared = rows.iter().any(|row| cx.is_cleared(row, u64::MAX));
        let turn = cx.clears.last().filter(|_| is_any_cleared).map_or(0, |clear| clear.turn);
        let mut segment = Self {
            len: rows.len(),
            fresh: rows.iter().filter(|row| !cx.agreed.has(row.dot)).count(),
            fingerprints: rows.iter().filter_map(|row| fingerprint(row)).collect(),
            spent_by: (dots_of(removals.chain(rows.iter().copied())), turn),
            relies_on: dots_of(all.iter()),
            dots: dots_of(rows.iter().copied()),
            ..Self::default()
        };
        let named: BTreeSet<_> = rows.iter().flat_map(|row| row.named()).collect();
        segment.fingerprints.extend(named);
        segment.fingerprints.sort_unstable();
        segment.fingerprints.shrink_to_fit();
        for removal in rows.iter().filter(|row| row.is_removal()) {
            cx.saw(removal).for_each(|dot| _ = segment.removed.add(dot));
            segment.named.join(&removal.saw);
            segment.note_number(removal.name.numbered);
            if removal.name.numbered.is_some() {
                segment.numbered.add(removal.dot);
            }
        }
        segment.folds = dots_of(rows.iter().copied().filter(|row| row.kind == Kind::Fold));
        for row in rows.iter().filter(|row| row.increases() > 0) {
            row.name.numbered.inspect(|it| _ = segment.note_increase(*it).add(row.dot));
        }
        segment
    }

    /// The `rows` stand in the pile of `all`, each is a [plain increase](is_plain_increase), and none has a twin.
    pub fn of_increases(cx: Context, rows: &[&Row], all: &[Row]) -> Self {
        Self {
            total: Some(rows.iter().map(|row| i128::from(row.amount)).sum()),
            writers: HashMap::default(),
            ..Self::new(cx, rows, &[], all)
        }
    }

    pub fn stands(&self) -> bool {
        self.total.is_some()
    }

    fn note_number(&mut self, removal: Option<Numbered>) {
        if let Some(Numbered { writer, number }) = removal {
            let highest = self.removed_below.entry(writer).or_default();
            *highest = number.max(*highest);
        }
    }

    /// Returns the dots of that writer.
    fn note_increase(&mut self, Numbered { writer, number }: Numbered) -> &mut Seen {
        let (highest, dots) = self.writers.entry(writer).or_default();
        *highest = number.max(*highest);
        dots
    }

    fn count_twins(&self, fingerprint: u64) -> usize {
        let from = self.fingerprints.partition_point(|it| *it < fingerprint);
        self.fingerprints[from..].iter().take_while(|it| **it == fingerprint).count()
    }

    fn has_removal_after(&self, name: EditName) -> bool {
        name.numbered.is_some_and(|it| self.removed_below.get(&it.writer).is_some_and(|top| *top > it.number))
    }

    /// Whether the row may be a twin of one of these, or be known to one of these removals.
    pub fn may_spend(&self, row: &Row) -> bool {
        let can_be_removed = row.counts() || row.is_void;
        let is_named = || row.fingerprint().is_some_and(|it| self.count_twins(it) > 0);
        can_be_removed && (self.removed.has(row.dot) || self.has_removal_after(row.name) || is_named())
            || fingerprint(row).is_some_and(|it| self.count_twins(it) > 0)
    }

    /// Whether the row is a blind decrease that may shrink by one of these.
    pub fn may_shrink(&self, cx: Context, row: &Row) -> bool {
        row.blind().is_some_and(|blind| {
            let had = |dot: Dot| {
                cx.reach(&row.saw, dot.origin).max(cx.reach(&blind.had, dot.origin)) >= dot.number
                    || dot.origin == row.dot.origin && dot.number < row.dot.number
            };
            blind.turn < self.spent_by.1 || !self.spent_by.0.iter().all(had)
        })
    }

    /// Says whether a blind decrease cannot shrink by one of these after all, because one of these `removals` came before
    /// it and took all that it knows of them. If so, the segment relies on that removal from now on. None may have a twin.
    ///
    /// Without this, every blind decrease from one side of a cut would unpack the other side's whole backlog.
    pub fn clear_by<'a>(
        &mut self,
        cx: Context,
        decrease: &Row,
        removals: impl Iterator<Item = &'a Row>,
    ) -> bool {
        const MAX_TRIES: usize = 4;
        let of_writer = |row: &Row| self.writers.get(&row.name.numbered?.writer);
        let took_all = |removal: &&Row| {
            let saw: Seen = cx.saw(removal).collect();
            let is_taken =
                |dot: Dot| dot.number.min(cx.reach(&decrease.saw, dot.origin)) <= saw.get(dot.origin);
            // No removal takes its own writer's higher numbers, or another edit under its own id.
            let is_latest = |it: Numbered| of_writer(removal).is_none_or(|(highest, _)| *highest < it.number);
            removal.name.numbered.is_some_and(is_latest)
                && self.dots.iter().all(is_taken)
                && saw.covers(&self.folds)
                && of_writer(decrease).is_none_or(|(_, dots)| saw.covers(dots))
        };
        let removal = removals.filter(|removal| cx.had(decrease, removal)).take(MAX_TRIES).find(took_all);
        // What such a decrease knows grows with `agreed`.
        let removal = removal.filter(|_| !decrease.is_ahead_of(cx.agreed));
        removal.inspect(|removal| _ = self.relies_on.add(removal.dot)).is_some()
    }

    fn rows(&self) -> impl Iterator<Item = Row> {
        self.runs.iter().flat_map(Run::rows)
    }

    fn absorb(&mut self, later: Self) {
        self.runs.extend(later.runs);
        self.run_bytes += later.run_bytes;
        self.len += later.len;
        self.total = self.total.zip(later.total).map(|(own, later)| own + later);
        self.fresh += later.fresh;
        self.fingerprints.reserve_exact(later.fingerprints.len());
        self.fingerprints.extend(later.fingerprints);
        // A stable sort merges the two sorted halves in one pass.
        self.fingerprints.sort();
        self.dots.join(&later.dots);
        self.spent_by.0.join(&later.spent_by.0);
        self.spent_by.1 = self.spent_by.1.max(later.spent_by.1);
        self.relies_on.join(&later.relies_on);
        self.removed.join(&later.removed);
        later.removed_below.into_iter().for_each(|(writer, number)| {
            self.note_number(Some(Numbered { writer, number }));
        });
        self.named.join(&later.named);
        self.numbered.join(&later.numbered);
        for (writer, (number, dots)) in later.writers {
            self.note_increase(Numbered { writer, number }).join(&dots);
        }
        self.folds.join(&later.folds);
    }

    fn heap_bytes(&self) -> usize {
        const VECTOR_BYTES: usize = 512;
        let tables = size_of_val(&self.fingerprints[..])
            + self.removed_below.capacity() * 20
            + self.writers.capacity() * size_of::<(u64, u64, Seen)>();
        size_of::<Self>() + VECTOR_BYTES + self.run_bytes + size_of_val(&self.runs[..]) + tables
    }
}

impl Archive {
    pub fn heap_bytes(&self) -> usize {
        self.0.iter().map(Segment::heap_bytes).sum()
    }

    pub fn fresh(&self) -> usize {
        self.0.iter().map(|segment| segment.fresh).sum()
    }

    pub fn standing(&self) -> usize {
        self.0.iter().filter(|segment| segment.stands()).map(|segment| segment.len).sum()
    }

    pub fn first_standing(&self) -> Option<usize> {
        self.0.iter().position(Segment::stands)
    }

    /// What the standing rows add at one point, in the segments before `end`. None of those may be partly agreed.
    pub fn total_before(&self, end: Option<usize>, point: Point) -> i128 {
        let counted = self.0[..end.unwrap_or(self.0.len())]
            .iter()
            .filter(|segment| point == Point::Merged || segment.fresh == 0);
        counted.filter_map(|segment| segment.total).sum()
    }

    /// Two segments are joined once all later ones outweigh them. So there are few, and recent rows are in short ones.
    pub fn push(&mut self, mut segment: Segment, rows: &[&Row]) {
        /// Reading a run unpacks all its rows at once.
        const RUN_ROWS: usize = 1024;
        for rows in rows.chunks(RUN_ROWS) {
            let run = Run::of(rows);
            segment.run_bytes += run.heap_bytes();
            segment.runs.push(run);
        }
        self.0.push(segment);
        let (mut at, mut later) = (self.0.len() - 1, 0);
        while at > 0 {
            let (earlier, this) = (&self.0[at - 1], &self.0[at]);
            if earlier.len + this.len <= later && earlier.stands() == this.stands() {
                let absorbed = self.0.remove(at);
                self.0[at - 1].absorb(absorbed);
            } else {
                later += self.0[at].len;
            }
            at -= 1;
        }
    }

    /// The rows of the segments from this one on.
    pub fn rows_from(&self, first: usize) -> impl Iterator<Item = Row> {
        self.0[first..].iter().flat_map(Segment::rows)
    }

    /// The first segment that `agreed` cannot do without: it has some of its rows, and not all that made them spent.
    pub fn first_partly_agreed(&self, agreed: &Seen) -> Option<usize> {
        self.0.iter().position(|segment| segment.fresh < segment.len && !agreed.covers(&segment.relies_on))
    }

    pub fn count_twins(&self, row: &Row) -> usize {
        fingerprint(row).map_or(0, |it| self.0.iter().map(|segment| segment.count_twins(it)).sum())
    }
}
