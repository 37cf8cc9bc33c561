//! Summing the older edits of an item that is changed often into one row.
//!
//! A sum can only be removed whole, and an `only_seen` edit with an old token might take a part. So folding takes two
//! entries. The first *seals* some edits, and from then on a replica refuses such an edit. The second sums them, once
//! every replica has taken the first and all that it accepted before is agreed. Even then it waits for as long as any
//! edit that was concurrent with the sealed ones could tell the sum from its parts.
//!
//! An edit behind a gap in its writer's numbers is never summed, since the missing edit must come before it and may not
//! take it. All that saw it would have to wait too, for up to 30 days. So once many do, they are summed *around* it.

use super::forget::{Earliest, Pass};
use super::row::{Detail, Kind, Row, Span, Summed};
use super::sum::{Knowledge, Scene, Standing, Sum};
use super::tally::Tally;
use crate::{Dot, EditName, Seen};

/// If the sealed edits cannot be summed, fewer may be. Each try costs in proportion to the item's rows.
const MAX_TRIES: usize = 8;
/// Up to this many sealed edits wait for a gap to be filled. The missing edit comes after them and before the one that
/// they saw, so it has no place in their order. Where decreases are forgiven, a sum can then count it otherwise.
const MAX_WAITING: usize = 128;

impl Pass<'_> {
    /// The edits to seal, if they are enough to be worth it. At least `unfolded` others came after each, so a token
    /// that lacks one lacks those too.
    pub fn to_seal(self, rows: &[Row], unfolded: usize) -> Option<Seen> {
        let scene = Scene { rows, cx: self.cx };
        let tally = Tally::of(scene, 0..rows.len());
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
        let scene = Scene { rows, cx: self.cx };
        let tally = Tally::of(scene, 0..rows.len());
        let is_sealed = |row: &Row| self.is_settled(row) && row.dots().all(|dot| seal.has(dot));
        let mut inside: Vec<_> =
            tally.standing().iter().filter(|edit| scene.copies(edit).all(is_sealed)).collect();
        let pinned =
            if inside.len() > MAX_WAITING { self.pinned(scene, &tally) } else { vec![false; rows.len()] };
        inside.retain(|edit| !pinned[edit.row]);
        for tries in 0..MAX_TRIES {
            disentangle(scene, &mut inside, &pinned);
            if count_rows(&inside) < 2 {
                break;
            }
            if let Some(folded) = self.folded(scene, &tally, &inside, &pinned) {
                *rows = folded;
                return true;
            }
            let depth = rows[inside[inside.len() - 1].row].depth.saturating_sub(tries as u64);
            inside.retain(|edit| rows[edit.row].depth < depth);
        }
        false
    }

    /// Which rows must stay as they are until some gap is filled: those behind it, the spent ones that they keep from
    /// being forgotten, and the sets that one of them competes with.
    fn pinned(self, scene: Scene, tally: &Tally) -> Vec<bool> {
        let has_gap = scene.rows.iter().any(|row| self.is_behind_gap(row));
        let mut pinned: Vec<_> = scene.rows.iter().map(|row| has_gap && self.cut.seen.has(row.dot)).collect();
        let is_behind_gap = |edit: &Standing| scene.copies(edit).any(|row| self.is_behind_gap(row));
        let is_set = |edit: &Standing| scene.rows[edit.row].kind == Kind::Set;
        let has_set = tally.standing().iter().any(|edit| is_set(edit) && is_behind_gap(edit));
        for edit in tally.standing() {
            edit.copies().for_each(|at| pinned[at] = is_behind_gap(edit) || has_set && is_set(edit));
        }
        pinned
    }

    /// The rows with one in place of those `inside`, unless that could ever change a quantity.
    fn folded(self, scene: Scene, tally: &Tally, inside: &[&Standing], pinned: &[bool]) -> Option<Vec<Row>> {
        let (rows, cx, dots) = (scene.rows, self.cx, dots_of(scene, inside));
        let mut is_inside = vec![false; rows.len()];
        inside.iter().flat_map(|edit| edit.copies()).for_each(|at| is_inside[at] = true);
        let rest = || (0..rows.len()).filter(|at| !is_inside[*at]).map(|at| &rows[at]);
        let summed = || inside.iter().flat_map(|edit| scene.copies(edit));

        // What the summed edits saw is lost, and the sum stands for every dot up to its own.
        let mut known = Knowledge::default();
        summed().for_each(|row| known.include(cx, row));
        let is_earlier = |row: &Row| dots.has(row.dot) || known.may_know(row);
        let is_entangled = |(at, row): (usize, &Row)| {
            !is_inside[at] && row.counts() && (row.kind == Kind::Fold || !pinned[at] && is_earlier(row))
        };
        if rows.iter().enumerate().any(is_entangled) || summed().any(|row| self.awaited(row).next().is_some())
        {
            return None;
        }
        let others = || tally.standing().iter().filter(|edit| !is_inside[edit.row]);
        let (around, outside): (Vec<_>, Vec<_>) =
            others().partition(|edit| pinned[edit.row] && scene.copies(edit).any(is_earlier));

        // With the edits that it goes around, the fold must add up to what they all did. It takes over as much of a blind
        // decrease as that could take from the summed edits, so that this much ends with the sum.
        let mut folded = rows.to_vec();
        let sum = Sum::of(scene, inside.iter().chain(&around).copied());
        let mut amount = sum.value() - Sum::of(scene, around.iter().copied()).plain();
        for edit in &around {
            if let Detail::Blind(blind) = &mut folded[edit.row].detail {
                let part = increases_known(scene, inside, edit).min(-edit.worth);
                blind.summed = blind.summed.saturating_add(part);
                amount -= i128::from(part);
            }
        }
        let increases =
            inside.iter().fold(0, |sum: i64, edit| sum.saturating_add(rows[edit.row].increases()));
        let newest = summed().filter(|row| !row.is_void).max_by_key(|row| row.place())?;
        let fold = Row {
            dot: newest.dot,
            depth: newest.depth,
            kind: Kind::Fold,
            amount: amount.try_into().ok()?,
            name: EditName::default(),
            only_seen: false,
            is_void: false,
            saw: dots,
            detail: Detail::Fold(Box::new(Summed { increases, spans: spans_of(summed()) })),
        };
        // At rest, every later edit comes after all of these. It can then tell only the quantity, which is compared below.
        let is_at_rest = rows.iter().zip(pinned).all(|(row, is_pinned)| *is_pinned || self.is_settled(row));
        if parts_sets(scene, inside, &outside)
            || !is_at_rest && could_forgive_otherwise(scene, &fold, &sum, &outside)
            || inside.len() <= MAX_WAITING && self.could_forgive_a_missing_number(scene, inside, &outside)
        {
            return None;
        }

        for edit in outside.iter().filter(|edit| saw_a_part(scene, &fold, inside, edit)) {
            // It must still end with the sum. Having seen the sum's dots, it would seem to have seen any removal among them.
            let decrease = &rows[edit.row];
            if rest().any(|row| fold.saw.has(row.dot) && !decrease.saw.has(row.dot))
                || increases_known(scene, inside, edit) < decrease.asked()
            {
                return None;
            }
            folded[edit.row].saw.join(&fold.saw);
        }
        let mut is_inside = is_inside.iter();
        folded.retain(|_| is_inside.next() == Some(&false));
        folded.push(fold);
        folded.sort_unstable_by_key(Row::place);
        // Removals that each left some of the edits, by their writers' numbers, would take the sum.
        let after = Tally::of(Scene { rows: &folded, cx }, 0..folded.len());
        let kept = after.standing().iter().filter(|edit| folded[edit.row].kind != Kind::Fold);
        let is_same = |(now, before): (&Standing, &Standing)| pinned[before.row] || now.worth == before.worth;
        let is_same = kept.zip(others()).all(is_same) && after.value() == tally.value();
        (is_same && after.standing().len() == others().count() + 1).then_some(folded)
    }

    /// An increase forgives its writer's lower numbers, also a decrease that is yet to come. Its offer must then still
    /// pay for the decreases that it did not see, which a sum would hide.
    fn could_forgive_a_missing_number(
        self,
        scene: Scene,
        inside: &[&Standing],
        outside: &[&Standing],
    ) -> bool {
        outside.iter().any(|edit| {
            let row = &scene.rows[edit.row];
            row.amount > 0
                && row.name.by_number
                && !self.writers.stands_for(row.name)
                && inside.iter().any(|summed| summed.worth < 0 && !scene.is_after(edit, summed))
        })
    }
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

/// Whether it is a blind decrease that saw only some of the summed edits. It shrinks by just those when they are removed.
fn saw_a_part(scene: Scene, fold: &Row, inside: &[&Standing], edit: &Standing) -> bool {
    let row = &scene.rows[edit.row];
    row.blind().is_some() && !scene.cx.knows(row, fold) && inside.iter().any(|it| scene.knows(row, it))
}

/// For how much of a blind decrease it saw increases `inside`. If for all, it may as well have seen the whole sum.
fn increases_known(scene: Scene, inside: &[&Standing], decrease: &Standing) -> i64 {
    let row = &scene.rows[decrease.row];
    scene.increases_known(row, inside.iter().copied(), row.asked())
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
fn could_forgive_otherwise(scene: Scene, fold: &Row, sum: &Sum, outside: &[&Standing]) -> bool {
    let row = |edit: &Standing| &scene.rows[edit.row];
    let concurrent = || outside.iter().filter(|edit| !scene.cx.knows(row(edit), fold));
    let increases: Vec<_> =
        concurrent().filter(|edit| row(edit).amount > 0 && row(edit).kind != Kind::Count).collect();
    let mut known = Knowledge::default();
    increases.iter().for_each(|edit| known.include(scene.cx, row(edit)));
    let decreases =
        outside.iter().filter(|edit| row(edit).amount < 0 && scene.copies(edit).any(|it| known.may_know(it)));
    let at_stake: i128 = decreases.map(|edit| -i128::from(row(edit).amount)).sum();
    let forgives_less = |increase: &&&Standing| sum.forgiven(scene).any(|it| !scene.is_after(increase, it));
    !increases.is_empty() && (sum.value() < at_stake || increases.iter().any(forgives_less))
}

fn count_rows(edits: &[&Standing]) -> usize {
    edits.iter().map(|edit| edit.copies().count()).sum()
}

fn dots_of(scene: Scene, edits: &[&Standing]) -> Seen {
    edits.iter().flat_map(|edit| scene.copies(edit)).flat_map(Row::dots).collect()
}
