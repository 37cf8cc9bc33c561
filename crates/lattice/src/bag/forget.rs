//! Dropping the spent rows of one item, and the ids of those that stand.
//!
//! Forgetting a row too early lets its twin count again, or lets what it removed come back. So only agreed rows
//! within the [`Cut`] go, and each stays for as long as another row that stays needs it. Every edit that is not yet
//! agreed was made after its replica had passed the cut, so none of those needs a row that goes.

use std::cell::OnceCell;

use foldhash::{HashMap, HashSet};

use super::long::{LONG, Totals};
use super::row::{Context, Detail, Kind, Row};
use super::stale::note_outliving;
use super::sum::{Knowledge, Scene, Standing};
use super::tally::Tally;
use super::writers::Writers;
use crate::{Cut, Dot};

/// What is the same for every item in one collection.
#[derive(Clone, Copy)]
pub(super) struct Pass<'a> {
    pub cx: Context<'a>,
    /// Joined with all earlier ones, and within `agreed`.
    pub cut: &'a Cut,
    pub writers: &'a Writers,
}

impl Pass<'_> {
    /// Whether no copy of the row, and no lower number of its writer, need be expected any more.
    pub fn is_settled(self, row: &Row) -> bool {
        self.cut.seen.has(row.dot) && (!row.name.by_number || self.writers.stands_for(row.name))
    }

    /// Whether only a gap in its writer's numbers keeps the row from being settled. That may last for 30 days.
    pub fn is_behind_gap(self, row: &Row) -> bool {
        self.cut.seen.has(row.dot) && !self.is_settled(row)
    }

    /// The dots that the row saw, and that may yet arrive: its session came from a replica that has gone silent.
    pub fn awaited<'a>(&'a self, row: &'a Row) -> impl Iterator<Item = Dot> + 'a {
        row.saw
            .iter()
            .filter(|dot| row.is_removal() && !self.cx.agreed.has(*dot) && !self.cut.ended.has(*dot))
    }

    /// [`forget`](Self::forget) for a few plain edits of which each came after the last, as those of most items did. It needs no tally,
    /// and changes no quantity whatever the cut. Says whether they are such.
    pub fn forget_in_sequence(self, rows: &mut Vec<Row>) -> bool {
        const MAX_ROWS: usize = 8;
        let cx = self.cx;
        let is_plain = |at: usize| {
            let (row, earlier) = (&rows[at], &rows[..at]);
            let follows = |other: &Row| {
                let is_twin = row.twin_key().is_some() && row.twin_key() == other.twin_key();
                cx.knows(row, other)
                    && !cx.knows(other, row)
                    && !is_twin
                    && (self.is_settled(other) || !self.is_settled(row))
            };
            let standing = &earlier[earlier.iter().rposition(Row::is_removal).unwrap_or(0)..];
            let has_effect = match &row.detail {
                Detail::None | Detail::Removal { .. } => row.counts() || row.is_removal(),
                Detail::Named { parts, .. } => {
                    !parts.is_empty()
                        && parts.iter().all(|(dot, _)| standing.iter().any(|other| other.dot == *dot))
                }
                Detail::Blind(_) | Detail::Fold(_) => false,
            };
            has_effect
                && !row.is_void
                && row.named().is_empty()
                && earlier.iter().all(follows)
                && self.awaited(row).next().is_none()
                && !cx.is_cleared(row, u64::MAX)
        };
        if rows.len() > MAX_ROWS || !(0..rows.len()).all(is_plain) {
            return false;
        }
        let settled = rows.partition_point(|row| self.is_settled(row));
        rows[..settled].iter_mut().for_each(expect_no_copy);
        if let Some(last) = rows[..settled].iter().rposition(Row::is_removal) {
            rows.drain(..last + usize::from(rows[last].kind == Kind::Remove));
        }
        true
    }

    /// `rows` are the item's agreed rows, in the order of their places.
    pub fn forget(self, rows: &mut Vec<Row>) {
        let scene = Scene { rows: &*rows, cx: self.cx };
        let tally = Tally::uncounted(scene, 0..rows.len());
        let mut stands = vec![false; rows.len()];
        tally.standing().iter().flat_map(|edit| edit.copies()).for_each(|at| stands[at] = true);
        // The removals that took a part of the fold stay until it can be made smaller by that.
        let mut part_taken = tally.part_taken(scene);
        let is_unsettled = |at: &usize| !self.is_settled(&rows[*at]);
        let held = part_taken.take_if(|(_, part)| part.removals.iter().any(is_unsettled));
        let held = held.map_or(Vec::new(), |(_, part)| part.removals);
        let mut stays = self.needed(scene, &tally, &stands, &held);

        let goes = |at: usize| !stays[at];
        let any_goes = stays.contains(&false);
        let fates: HashMap<Dot, bool> = (0..rows.len()).map(|at| (rows[at].dot, stays[at])).collect();
        let folds = (0..rows.len()).filter(|at| stays[*at] && rows[*at].kind == Kind::Fold);
        let folds: Vec<_> = folds.map(|at| rows[at].clone()).collect();
        // A decrease from an old disk may name an increase that an earlier collection forgot.
        let is_gone = |dot: Dot| {
            !fates.get(&dot).copied().unwrap_or_else(|| folds.iter().any(|fold| fold.may_sum(dot)))
        };
        // A spent decrease must shrink too. It stands again if the repeat of its removal turns out to have lacked it.
        let may_shrink = |at: &usize| stays[*at] && any_goes && rows[*at].blind().is_some();
        let blind = Vec::from_iter((0..rows.len()).filter(may_shrink).map(|at| &rows[at]));
        let mut removed = tally.removed_since_each(scene, &blind, goes).into_iter();
        let shrinks =
            (0..rows.len()).map(|at| may_shrink(&at).then(|| removed.next()).flatten().unwrap_or(0));
        let shrinks: Vec<_> = shrinks.collect();
        let is_worthless: Vec<_> =
            rows.iter_mut().zip(shrinks).map(|(row, by)| shrink(row, by, is_gone)).collect();
        let scene = Scene { rows: &*rows, cx: self.cx };
        let increases = OnceCell::new();
        let may_regain = |row: &Row| {
            row.blind().is_some()
                && increases.get_or_init(|| Increases::of(scene, &tally)).has_any_known_to(scene, row)
        };
        let mut fewer = stays.clone();
        for edit in tally.standing().iter().filter(|edit| is_worthless[edit.row]) {
            if edit.copies().all(|at| self.is_settled(&rows[at])) && !may_regain(&rows[edit.row]) {
                edit.copies().for_each(|at| fewer[at] = false);
            }
        }
        // Even a decrease of nothing can move the quantity of a long item, since it decides which edits are counted
        // exactly. It is then left to the fold.
        let quantity =
            |stays: &[bool]| Tally::of(scene, (0..rows.len()).filter(|at| stays[*at])).value().max(0);
        if tally.standing().len() <= LONG || fewer == stays || quantity(&fewer) == quantity(&stays) {
            stays = fewer;
        }
        // Twins need their ids to count once.
        // So do a row and the removal that took it by its id, or may yet.
        let taken = rows.iter().zip(&stays).filter(|(row, stays)| **stays && tally.removals().name(row));
        let taken: HashSet<_> = taken.filter_map(|(row, _)| row.fingerprint()).collect();
        let has_twins = Vec::from_iter((0..rows.len()).map(|at| tally.twins(scene, at).len() > 1));
        for (at, row) in rows.iter_mut().enumerate() {
            let needs_id = has_twins[at]
                || !taken.is_empty() && row.fingerprint().is_some_and(|it| taken.contains(&it))
                || row.named().iter().any(|it| taken.contains(it) || self.awaited(row).next().is_some());
            if self.is_settled(row) && !needs_id && !held.contains(&at) {
                expect_no_copy(row);
            }
        }
        if let Some((fold, part)) = part_taken {
            part.apply_to(&mut rows[fold]);
        }
        note_outliving(rows, &stays);
        // The removal that hid a standing edit from the checkouts may go.
        let last_clear = self.cx.clears.last().map_or(0, |clear| clear.turn);
        for (row, _) in
            rows.iter_mut().zip(stands).filter(|(row, stands)| *stands && self.cx.is_cleared(row, u64::MAX))
        {
            row.spared_through = last_clear;
        }
        for row in rows.iter_mut() {
            if let Detail::Fold(summed) = &mut row.detail {
                summed.spans.retain(|span| self.writers.through(span.writer) >= span.last);
            }
        }
        let mut stays = stays.into_iter();
        rows.retain(|_| stays.next() == Some(true));
    }

    /// Which rows must stay. Twins stay or go together.
    fn needed(self, scene: Scene, tally: &Tally, stands: &[bool], held: &[usize]) -> Vec<bool> {
        let (rows, cx) = (scene.rows, self.cx);
        // An edit that is made later has these removals in its past, so it cannot have decreased what they took.
        let old_removals = tally.removals_among(scene, |row| self.cut.seen.has(row.dot));
        let is_long_spent = |row: &Row| old_removals.know(row) || tally.is_cleared(scene, row, self.cut.turn);
        // How far a blind decrease shrinks is not final until all its past has arrived.
        let mut unsettled = Knowledge::default();
        (0..rows.len())
            .filter(|at| stands[*at])
            .map(|at| &rows[at])
            .filter(|row| row.blind().is_some() && !self.is_settled(row))
            .for_each(|row| unsettled.include(cx, row));

        let copies = |at: usize| tally.twins(scene, at).into_iter().chain([at]).map(|at| &rows[at]);
        let is_held = |row: &Row| {
            !self.is_settled(row)
                || self.awaited(row).next().is_some()
                || row.increases() > 0 && unsettled.may_know(row)
        };
        let stays = |at: usize| {
            stands[at]
                || copies(at).any(is_held)
                || copies(at).any(Row::counts) && !copies(at).any(is_long_spent)
        };
        let mut stays: Vec<bool> = (0..rows.len()).map(stays).collect();
        held.iter()
            .flat_map(|at| tally.twins(scene, *at).into_iter().chain([*at]))
            .for_each(|at| stays[at] = true);

        // A spent row that stays would stand again without its removals, and a set is both.
        let mut spent = Earliest::default();
        loop {
            let mut has_grown = false;
            for (at, row) in rows.iter().enumerate() {
                if !stays[at] && copies(at).any(|copy| copy.is_removal() && spent.may_be_known_to(cx, copy)) {
                    stays[at] = true;
                }
                has_grown |= stays[at] && !stands[at] && (row.counts() || row.is_void) && spent.include(row);
            }
            if !has_grown {
                return stays;
            }
        }
    }
}

/// Drops what a row keeps for the sake of other copies.
fn expect_no_copy(row: &mut Row) {
    row.name.id = 0;
    if let Detail::Removal { .. } = row.detail {
        row.detail = Detail::None;
    }
}

/// The standing increases of one item.
struct Increases<'a> {
    plain: Totals,
    folds: Vec<&'a Standing>,
}

impl<'a> Increases<'a> {
    fn of(scene: Scene, tally: &'a Tally) -> Self {
        let (folds, plain): (Vec<_>, Vec<_>) =
            tally.standing().iter().partition(|edit| scene.rows[edit.row].kind == Kind::Fold);
        Self {
            plain: Totals::of(plain.into_iter().flat_map(Standing::copies).map(|at| &scene.rows[at])),
            folds,
        }
    }

    fn has_any_known_to(&self, scene: Scene, row: &Row) -> bool {
        self.plain.known_to(scene.cx, row) > 0
            || scene.increases_known(row, self.folds.iter().copied(), 1) > 0
    }
}

/// Takes out of a decrease what it took from increases that are gone, and says whether nothing is left of it.
fn shrink(row: &mut Row, by: i64, is_gone: impl Fn(Dot) -> bool) -> bool {
    let asked = row.asked();
    match &mut row.detail {
        Detail::Named { parts, overdraft } => {
            parts.retain(|(dot, _)| !is_gone(*dot));
            parts.is_empty() && *overdraft == 0
        }
        Detail::Blind(blind) => {
            blind.found.clear();
            blind.shrunk = blind.shrunk.saturating_add(by);
            blind.shrunk >= asked
        }
        Detail::None | Detail::Removal { .. } | Detail::Fold(_) => false,
    }
}

/// The lowest dots and numbers of some rows.
#[derive(Default)]
pub(super) struct Earliest {
    dots: Vec<Dot>,
    numbers: HashMap<u64, u64>,
}

impl Earliest {
    /// Says whether anything got lower.
    pub fn include(&mut self, row: &Row) -> bool {
        let mut is_lower = self.include_dot(row.dot);
        if let Some(it) = row.name.numbered {
            let lowest = self.numbers.entry(it.writer).or_insert(u64::MAX);
            is_lower |= it.number < *lowest;
            *lowest = it.number.min(*lowest);
        }
        is_lower
    }

    pub fn include_dot(&mut self, dot: Dot) -> bool {
        let is_lower = !self.may_include(dot);
        if is_lower {
            self.dots.retain(|low| low.origin != dot.origin);
            self.dots.push(dot);
        }
        is_lower
    }

    pub fn dots(&self) -> impl Iterator<Item = Dot> {
        self.dots.iter().copied()
    }

    pub fn numbers(&self) -> impl Iterator<Item = crate::Numbered> {
        self.numbers.iter().map(|(writer, number)| crate::Numbered { writer: *writer, number: *number })
    }

    pub fn may_include(&self, dot: Dot) -> bool {
        self.dots.iter().any(|low| low.origin == dot.origin && low.number <= dot.number)
    }

    /// Whether one of them comes before this dot at its origin.
    pub fn precedes(&self, dot: Dot) -> bool {
        self.dots.iter().any(|low| low.origin == dot.origin && low.number < dot.number)
    }

    pub fn may_be_known_to(&self, cx: Context, row: &Row) -> bool {
        self.may_be_seen_or_followed_by(cx, row) || !row.named().is_empty() && !self.dots.is_empty()
    }

    /// The same, but for the edits that a removal takes by their ids.
    pub fn may_be_seen_or_followed_by(&self, cx: Context, row: &Row) -> bool {
        let follows =
            |it: crate::Numbered| self.numbers.get(&it.writer).is_some_and(|lowest| *lowest < it.number);
        self.dots.iter().any(|dot| cx.reach(&row.saw, dot.origin) >= dot.number)
            || row.name.numbered.is_some_and(follows)
    }
}
