//! Summing the older edits of an item that is changed often into one row.
//!
//! A sum can only be removed whole, and an `only_seen` edit with an old token might take a part. So folding takes two
//! entries. The first *seals* some edits, and from then on a replica refuses such an edit. The second sums them, once
//! every replica has taken the first and all that it accepted before is agreed. Even then it waits for as long as any
//! edit that was concurrent with the sealed ones could tell the sum from its parts.
//!
//! An edit behind a gap in its writer's numbers is never summed, since the missing edit must come before it and may not
//! take it. All that saw it would have to wait too, for up to 30 days. So those are summed *around* it,
//! into [shares](super::shares).

use std::cell::Cell;

use super::forget::{Earliest, Pass};
use super::long::{LONG, LongSum};
use super::row::{Context, Detail, Kind, Parts, Row, Span, Summed};
use super::shares::{MAX_SHARES, Split};
use super::stale::runs_of;
use super::sum::{Knowledge, Scene, Standing, Sum};
use super::tally::Tally;
use crate::{Dot, EditName, Seen};

/// If the sealed edits cannot be summed, fewer may be. Each try costs in proportion to the item's rows.
const MAX_TRIES: usize = 8;
/// A collection holds up its thread. So an item with many rows gets fewer tries: none once so many have been added up.
const MAX_ROWS_TRIED: usize = 30_000;
/// A fold is left undone rather than compare more pairs of edits than this in one of its checks.
pub(super) const MAX_PAIRS: usize = 1 << 20;

impl Pass<'_> {
    /// The edits to seal, if they are enough to be worth it. At least `unfolded` others came after each, so a token
    /// that lacks one lacks those too.
    pub fn to_seal(self, rows: &[Row], unfolded: usize) -> Option<Seen> {
        let scene = Scene { rows: &rows, cx: self.cx };
        let tally = Tally::uncounted(scene, 0..rows.len());
        let edits =
            || tally.standing().iter().map(|edit| &rows[edit.row]).filter(|row| row.kind != Kind::Fold);
        let followed_enough = |origin| {
            let had = |row: &Row| match row.dot {
                own if own.origin == origin => own.number.saturating_sub(1),
                _ => self.cx.reach(&row.saw, origin),
            };
            let mut numbers: Vec<u64> = edits().map(had).collect();
            numbers.sort_unstable_by(|a, b| b.cmp(a));
            let number =
                unfolded.checked_sub(1).map_or(u64::MAX, |nth| numbers.get(nth).copied().unwrap_or(0));
            Dot { origin, number }
        };
        let origins: Seen = rows.iter().map(|row| row.dot).collect();
        let within: Seen = origins.iter().map(|dot| followed_enough(dot.origin)).collect();
        let is_sealed = |row: &Row| row.kind == Kind::Fold || within.has(row.dot) && self.is_settled(row);
        let sealed: Vec<_> =
            tally.standing().iter().filter(|edit| scene.copies(edit).all(is_sealed)).collect();
        (count_rows(&sealed) >= 2 + unfolded / 4).then(|| dots_of(scene, &sealed))
    }

    /// Sums as many of the sealed edits as it can, and says whether it did. `rows` are the item's agreed rows.
    pub fn fold(self, rows: &mut Vec<Row>, seal: &Seen) -> bool {
        let scene = Scene { rows: &*rows, cx: self.cx };
        let tally = Tally::of(scene, 0..rows.len());
        if tally.part_taken(scene).is_some() {
            return false;
        }
        let is_sealed = |row: &Row| self.is_settled(row) && row.dots().all(|dot| seal.has(dot));
        let mut inside: Vec<_> =
            tally.standing().iter().filter(|edit| scene.copies(edit).all(is_sealed)).collect();
        let pinned = self.pinned(scene, &tally);
        inside.retain(|edit| !pinned[edit.row]);
        let mut rows_tried = 0;
        for tries in 0..MAX_TRIES {
            disentangle(scene, &mut inside, &pinned);
            if count_rows(&inside) < 2 || rows_tried > MAX_ROWS_TRIED {
                break;
            }
            if let Some(folded) = self.folded(scene, &tally, &inside, &pinned, &mut rows_tried) {
                *rows = folded;
                return true;
            }
            let depth = rows[inside[inside.len() - 1].row].depth.saturating_sub(tries as u64);
            inside.retain(|edit| rows[edit.row].depth < depth);
        }
        false
    }

    /// Which rows must stay as they are until some gap is filled: those behind it, the spent ones that they keep from
    /// being forgotten, and sets that compete.
    fn pinned(self, scene: Scene, tally: &Tally) -> Vec<bool> {
        let has_gap = scene.rows.iter().any(|row| self.is_behind_gap(row));
        let mut pinned: Vec<_> = scene.rows.iter().map(|row| has_gap && self.cut.seen.has(row.dot)).collect();
        let is_behind_gap = |edit: &Standing| scene.copies(edit).any(|row| self.is_behind_gap(row));
        let is_set = |edit: &Standing| scene.rows[edit.row].kind == Kind::Set;
        let sets = || tally.standing().iter().filter(|edit| is_set(edit));
        let has_set = sets().any(is_behind_gap) || has_gap && sets().count() > 1;
        for edit in tally.standing() {
            edit.copies().for_each(|at| pinned[at] = is_behind_gap(edit) || has_set && is_set(edit));
        }
        pinned
    }

    /// The rows with one in place of those `inside`, unless that could ever change a quantity.
    fn folded(
        self,
        scene: Scene,
        tally: &Tally,
        inside: &[&Standing],
        pinned: &[bool],
        rows_tried: &mut usize,
    ) -> Option<Vec<Row>> {
        let (rows, cx, dots) = (scene.rows, self.cx, dots_of(scene, inside));
        let mut is_inside = vec![false; rows.len()];
        inside.iter().flat_map(|edit| edit.copies()).for_each(|at| is_inside[at] = true);
        let rest = || (0..rows.len()).filter(|at| !is_inside[*at]).map(|at| &rows[at]);
        let summed = || inside.iter().flat_map(|edit| scene.copies(edit));

        // What the summed edits saw is lost, and the sum stands for every dot up to its own.
        let mut known = Knowledge::default();
        inside.iter().flat_map(|edit| scene.faces(edit)).for_each(|row| known.include(cx, row));
        let is_earlier = |row: &Row| dots.has(row.dot) || known.may_know(row);
        let is_entangled = |(at, row): (usize, &Row)| {
            !is_inside[at] && row.counts() && (row.kind == Kind::Fold || !pinned[at] && is_earlier(row))
        };
        if rows.iter().enumerate().any(is_entangled) || summed().any(|row| self.awaited(row).next().is_some())
        {
            return None;
        }
        let outside: Vec<_> = tally.standing().iter().filter(|edit| !is_inside[edit.row]).collect();
        if parts_sets(scene, inside, &outside) {
            return None;
        }

        *rows_tried += rows.len();
        let sum = Whole::of(scene, inside);
        let increases = inside.iter().fold(0, |sum: i64, edit| sum.saturating_add(scene.increases_in(edit)));
        let detail = Summed {
            increases,
            spans: spans_of(summed()),
            shares: Vec::new(),
            runs: runs_of(scene, inside, &dots, rest()),
        };
        let newest = summed().filter(|row| !row.is_void).max_by_key(|row| row.place())?;
        let fold = Row {
            dot: newest.dot,
            depth: newest.depth,
            kind: Kind::Fold,
            amount: sum.value.try_into().ok()?,
            name: EditName::default(),
            only_seen: false,
            is_void: false,
            outlives_an_increase: false,
            spared_through: newest.spared_through,
            saw: dots.clone(),
            detail: Detail::None,
        };
        let is_observer = |edit: &&Standing| {
            let row = &rows[edit.row];
            let has_use_for_parts = row.amount > 0 || row.blind().is_some();
            row.kind != Kind::Count
                && (has_use_for_parts && !cx.knows(row, &fold) || scene.copies(edit).any(is_earlier))
        };
        let observers: Vec<_> = outside.iter().copied().filter(is_observer).collect();
        let with_fold = |mut folded: Vec<Row>, shares| {
            let mut is_inside = is_inside.iter();
            folded.retain(|_| is_inside.next() == Some(&false));
            folded.push(Row {
                detail: Detail::Fold(Box::new(Summed { shares, ..detail.clone() })),
                ..fold.clone()
            });
            folded.sort_unstable_by_key(Row::place);
            folded
        };
        let put_in = |rows, shares| {
            let folded = with_fold(rows, shares);
            counts_the_same(Scene { rows: &folded, cx }, tally, &outside).then_some(folded)
        };
        let in_shares = || {
            let is_final = observers.len() <= MAX_SHARES
                && have_final_worths(scene, tally, &is_inside, &observers, pinned);
            put_in(
                rows.to_vec(),
                is_final.then(|| Split { scene, observers: &observers }.shares(inside, &fold))??,
            )
        };
        let last_split = inside.iter().find(|edit| edit.share.is_some()).map(|edit| &rows[edit.row]);
        if observers.iter().any(|edit| pinned[edit.row] || self.needs_shares(scene, edit, last_split)) {
            return in_shares();
        }
        // At rest, every later edit comes after all of these. It can then tell only the quantity, which is compared.
        let is_at_rest = rows.iter().zip(pinned).all(|(row, is_pinned)| *is_pinned || self.is_settled(row));
        if is_at_rest && tally.is_long() && !pinned.contains(&true) {
            let rows =
                with_whole_sum_seen(scene, &fold, inside, &outside, rest).unwrap_or_else(|| rows.to_vec());
            return showing_the_same(cx, with_fold(rows, Vec::new()), tally);
        }
        let in_one = (is_at_rest || !could_forgive_otherwise(scene, &fold, &sum, &outside))
            .then(|| with_whole_sum_seen(scene, &fold, inside, &outside, rest))
            .flatten()
            .and_then(|rows| put_in(rows, Vec::new()));
        // Near zero, what such a decrease takes nearly always depends on which of the edits it saw.
        in_one.or_else(|| observers.iter().any(|edit| is_bounded(&rows[edit.row])).then(in_shares)?)
    }

    /// Whether a lower number of the observer's writer may yet come, or the last fold kept shares for it.
    fn needs_shares(self, scene: Scene, observer: &Standing, last_split: Option<&Row>) -> bool {
        let row = &scene.rows[observer.row];
        row.name.by_number && !self.writers.stands_for(row.name)
            || last_split.is_some_and(|fold| !scene.cx.knows(row, fold))
    }
}

/// What some edits come to by themselves.
struct Whole<'a> {
    value: i128,
    /// The decreases that the value leaves out.
    forgiven: Vec<&'a Standing>,
}

impl<'a> Whole<'a> {
    fn of(scene: Scene, edits: &[&'a Standing]) -> Self {
        let (value, offer) = if edits.len() > LONG {
            let all = Vec::from_iter(edits.iter().map(|edit| (*edit).clone()));
            let sum = LongSum::of(scene, &all);
            (sum.value(), sum.best_offer(&all).map(|at| edits[at].clone()))
        } else {
            let sum = Sum::of(scene, edits.iter().copied());
            (sum.value(), sum.best_offer().cloned())
        };
        let is_forgiven =
            |edit: &&Standing| edit.worth < 0 && offer.as_ref().is_some_and(|it| scene.is_after(it, edit));
        Self { value, forgiven: edits.iter().copied().filter(is_forgiven).collect() }
    }
}

/// Removals that each left some of the edits, by their writers' numbers, would take the sum.
fn counts_the_same(folded: Scene, before: &Tally, outside: &[&Standing]) -> bool {
    let after = Tally::of(folded, 0..folded.rows.len());
    let (sums, kept): (Vec<_>, Vec<_>) =
        after.standing().iter().partition(|edit| folded.rows[edit.row].kind == Kind::Fold);
    let keeps_worths = kept.iter().map(|edit| edit.worth).eq(outside.iter().map(|edit| edit.worth));
    !sums.is_empty() && keeps_worths && after.value() == before.value()
}

/// A long item is [counted otherwise](super::long) than the few rows that are left of it, so they may differ a little for
/// good. At rest only the quantity matters, and the fold makes up the difference.
fn showing_the_same(cx: Context, mut rows: Vec<Row>, before: &Tally) -> Option<Vec<Row>> {
    const MAX_CORRECTIONS: usize = 4;
    let at = rows.iter().position(|row| row.kind == Kind::Fold)?;
    for _ in 0..MAX_CORRECTIONS {
        let after = Tally::of(Scene { rows: &rows, cx }, 0..rows.len());
        after.standing().iter().find(|edit| edit.row == at)?;
        if after.value().max(0) == before.value().max(0) {
            return Some(rows);
        }
        rows[at].amount = (i128::from(rows[at].amount) + before.value() - after.value()).try_into().ok()?;
    }
    None
}

/// The rows, once each blind decrease that saw a part of the sum has seen all of it, so that it still ends with the sum.
fn with_whole_sum_seen<'a, Rest: Iterator<Item = &'a Row>>(
    scene: Scene,
    fold: &Row,
    inside: &[&Standing],
    outside: &[&Standing],
    rest: impl Fn() -> Rest,
) -> Option<Vec<Row>> {
    let lacks_some = |edit: &&&Standing| {
        let row = &scene.rows[edit.row];
        row.blind().is_some() && !scene.cx.knows(row, fold)
    };
    let pairs = Cell::new(0);
    let inside = || inside.iter().copied().inspect(|_| pairs.set(pairs.get() + 1));
    let among_summed: Seen = rest().map(|row| row.dot).filter(|dot| fold.saw.has(*dot)).collect();
    let mut rows = scene.rows.to_vec();
    for edit in outside.iter().filter(lacks_some) {
        let decrease = &scene.rows[edit.row];
        // One that saw only some of the summed edits shrinks by just those when they are removed.
        let saw_a_part = inside().any(|it| scene.knows(decrease, it));
        if pairs.get() > MAX_PAIRS {
            return None;
        } else if !saw_a_part {
            continue;
        }
        // If it saw enough increases there for all that it takes, it may as well have seen the whole sum.
        let is_backed = scene.increases_known(decrease, inside(), decrease.asked()) >= decrease.asked();
        // Having seen the sum's dots, it would seem to have seen any removal among them.
        if !decrease.saw.covers(&among_summed) || !is_backed {
            return None;
        }
        rows[edit.row].saw.join(&fold.saw);
    }
    Some(rows)
}

fn is_bounded(row: &Row) -> bool {
    row.only_seen && row.blind().is_some()
}

/// A missing edit can change what a blind observer takes, and so what is left for a summed decrease that saw it.
/// And one that has shrunk yields to decreases that name what it saw, which shares do not tell.
fn have_final_worths(
    scene: Scene,
    tally: &Tally,
    is_inside: &[bool],
    observers: &[&Standing],
    pinned: &[bool],
) -> bool {
    let rows = || observers.iter().map(|edit| (edit.row, &scene.rows[edit.row]));
    let has_shrunk = |row: &Row| {
        row.blind().is_some_and(|it| it.shrunk > 0) || tally.removed_since(scene, row, |_| true) > 0
    };
    let in_doubt = || rows().filter(|(at, row)| pinned[*at] && is_bounded(row));
    let is_same_if_they_take = |all: bool| {
        let mut changed = scene.rows.to_vec();
        for (at, row) in in_doubt() {
            changed[at].detail =
                Detail::Named { parts: Parts::new(), overdraft: if all { row.asked() } else { 0 } };
        }
        let then = Tally::of(Scene { rows: &changed, ..scene }, 0..changed.len());
        then.standing().iter().zip(tally.standing()).all(|(a, b)| !is_inside[a.row] || a.worth == b.worth)
    };
    !rows().any(|(_, row)| has_shrunk(row))
        && (in_doubt().next().is_none() || is_same_if_they_take(true) && is_same_if_they_take(false))
}

/// Leaves out the edits that came after one which is not `inside`. Depths do not show them all, since a session can be
/// ahead of its replica, and a writer's edits can overtake each other.
fn disentangle(scene: Scene, inside: &mut Vec<&Standing>, pinned: &[bool]) {
    let mut is_exempt = pinned.to_vec();
    inside.iter().flat_map(|edit| edit.copies()).for_each(|at| is_exempt[at] = true);
    let mut rest = Earliest::default();
    for (row, _) in scene.rows.iter().zip(is_exempt).filter(|(row, is_exempt)| row.counts() && !is_exempt) {
        rest.include(row);
    }
    // Newest first, since leaving one out mostly takes with it some that are a little older.
    inside.reverse();
    for _ in 0..MAX_TRIES {
        let before = inside.len();
        inside.retain(|edit| {
            let follows = |row: &Row| {
                row.kind != Kind::Fold && (rest.may_be_known_to(scene.cx, row) || rest.precedes(row.dot))
            };
            let is_entangled = scene.copies(edit).any(follows);
            scene.copies(edit).filter(|_| is_entangled).for_each(|row| _ = rest.include(row));
            !is_entangled
        });
        if inside.len() == before {
            break;
        }
    }
    inside.reverse();
}

fn spans_of<'a>(rows: impl Iterator<Item = &'a Row>) -> Vec<Span> {
    let mut spans = Vec::new();
    for row in rows {
        let own = row.name.numbered.filter(|_| row.name.by_number);
        spans.extend(own.map(|it| Span { writer: it.writer, first: it.number, last: it.number }));
        spans.extend(row.summed().iter().flat_map(|summed| &summed.spans));
    }
    spans.sort_unstable();
    spans.dedup_by(|next, span| {
        let is_same_writer = next.writer == span.writer;
        if is_same_writer {
            span.last = span.last.max(next.last);
        }
        is_same_writer
    });
    spans
}

/// Of concurrent sets only the largest counts, and the sum is no set.
fn parts_sets(scene: Scene, inside: &[&Standing], outside: &[&Standing]) -> bool {
    let has_set = |edits: &[&Standing]| edits.iter().any(|edit| scene.rows[edit.row].kind == Kind::Set);
    has_set(inside) && has_set(outside)
}

/// Whether a concurrent increase could forgive some of the summed decreases, or fail to forgive those that the sum does.
fn could_forgive_otherwise(scene: Scene, fold: &Row, sum: &Whole, outside: &[&Standing]) -> bool {
    let row = |edit: &Standing| &scene.rows[edit.row];
    let concurrent = || outside.iter().copied().filter(|edit| !scene.cx.knows(row(edit), fold));
    let increases: Vec<_> =
        concurrent().filter(|edit| row(edit).amount > 0 && row(edit).kind != Kind::Count).collect();
    let mut known = Knowledge::default();
    increases.iter().for_each(|edit| known.include(scene.cx, row(edit)));
    let decreases =
        outside.iter().filter(|edit| row(edit).amount < 0 && scene.copies(edit).any(|it| known.may_know(it)));
    let at_stake: i128 = decreases.map(|edit| -i128::from(row(edit).amount)).sum();
    !increases.is_empty() && (sum.value < at_stake || !all_forgive(scene, &increases, &sum.forgiven))
}

/// Whether each of the increases came after each of the decreases. It says no if that is too dear to find out.
fn all_forgive(scene: Scene, increases: &[&Standing], decreases: &[&Standing]) -> bool {
    let (dots, mut known) = (dots_of(scene, decreases), Knowledge::default());
    decreases.iter().flat_map(|edit| scene.faces(edit)).for_each(|row| known.include(scene.cx, row));
    let is_in_doubt = |increase: &&&Standing| {
        let face = scene.face(increase);
        let is_seen = |dot: Dot| scene.cx.reach(&face.saw, dot.origin) >= dot.number;
        !dots.iter().all(is_seen) || scene.faces(increase).any(|copy| known.may_know(copy))
    };
    let doubtful = Vec::from_iter(increases.iter().filter(is_in_doubt));
    doubtful.len() * decreases.len() <= MAX_PAIRS
        && doubtful.iter().all(|increase| decreases.iter().all(|it| scene.is_after(increase, it)))
}

fn count_rows(edits: &[&Standing]) -> usize {
    edits.iter().filter(|edit| edit.share.is_none()).map(|edit| edit.copies().count()).sum()
}

fn dots_of(scene: Scene, edits: &[&Standing]) -> Seen {
    edits.iter().flat_map(|edit| scene.copies(edit)).flat_map(Row::dots).collect()
}
