//! The earliest edits of a long item, which keep to the exact rules.
//!
//! If all were counted the cheaper way, the add of 1 that makes an item long could move its quantity by 17. So the *head*
//! is counted as it would be by itself: its blind decreases take the same, and its increases make the same offers. The head
//! is the [`LONG`] edits that came after the fewest others, less those that know an edit outside it. An edit that saw
//! all others comes last, and so leaves the head as it was.

use foldhash::HashMap;

use super::super::blind::{Blinds, MAX_BESIDE_A_CYCLE, Taking};
use super::super::compact::Compact;
use super::super::forget::Earliest;
use super::super::row::{Context, Kind, Row};
use super::super::sum::{Knowledge, Scene, Standing, Sum};
use super::{Edits, LONG};
use crate::{Dot, Origin, Seen};

/// How many rows an edit came after, and what tells it from others.
type Rank = (usize, Dot, Option<u8>);

#[derive(Clone, Debug, Default)]
pub(super) struct Head {
    /// Their places among the standing edits, in order.
    members: Vec<usize>,
    known: Knowledge,
    /// It has the members' offers, lowered by every other increase that does not count for them.
    sum: Sum,
    /// An item without decreases has none, and needs no head.
    ranking: Option<Ranking>,
}

#[derive(Clone, Debug, Default)]
struct Ranking {
    /// Of every standing row, in order.
    numbers: HashMap<Origin, Compact<u64>>,
    /// The rank of the last of the first [`LONG`] edits, if there are so many, and the dots that they saw.
    last: Option<Rank>,
    saw: Seen,
}

impl Ranking {
    fn rank(&self, edits: Edits, at: usize) -> Rank {
        let row = &edits.scene.rows[edits.all[at].row];
        let had = |(origin, numbers): (&Origin, &Compact<u64>)| {
            let own = if *origin == row.dot.origin { row.dot.number.saturating_sub(1) } else { 0 };
            let last = edits.scene.cx.reach(&row.saw, *origin).max(own);
            numbers.partition_point(numbers.len(), 0, |number| number <= last)
        };
        let earlier = if row.kind == Kind::Fold { 0 } else { self.numbers.iter().map(had).sum() };
        (earlier, row.dot, edits.all[at].share)
    }

    /// Also returns the first edits, in the order of their ranks.
    fn of(edits: Edits) -> (Self, Vec<usize>) {
        let mut ranking = Self::default();
        let mut dots =
            Vec::from_iter(edits.all.iter().flat_map(|edit| edits.scene.copies(edit)).map(|row| row.dot));
        dots.sort_unstable();
        for of_origin in dots.chunk_by(|a, b| a.origin == b.origin) {
            ranking.numbers.insert(of_origin[0].origin, of_origin.iter().map(|dot| dot.number).collect());
        }
        let mut first = Vec::from_iter((0..edits.all.len()).map(|at| (ranking.rank(edits, at), at)));
        if first.len() >= LONG {
            ranking.last = Some(first.select_nth_unstable(LONG - 1).1.0);
            first.truncate(LONG);
        }
        first.sort_unstable();
        ranking.saw = first.iter().flat_map(|(_, at)| edits.scene.cx.saw(edits.face(*at))).collect();
        (ranking, first.into_iter().map(|(_, at)| at).collect())
    }
}

impl Head {
    /// With `takings`, it settles its blind decreases as [`LongSum::settling`](super::LongSum::settling) does.
    pub fn of(scene: Scene, standing: &mut [Standing], takings: Option<&[Taking]>) -> Self {
        let edits = Edits { scene, all: standing };
        if !(0..standing.len()).any(|at| is_decrease(edits.face(at))) {
            return Self::default();
        }
        let (ranking, mut first) = Ranking::of(edits);
        let mut members = closed(edits, &first);
        if takings.is_some_and(|takings| !settle(scene, standing, &members, takings)) {
            let is_blind = |(_, at): &(usize, &usize)| is_settled_by_rule(scene, &standing[**at]);
            let too_many = first.iter().enumerate().filter(is_blind).nth(MAX_BESIDE_A_CYCLE);
            first.truncate(too_many.map_or(0, |(place, _)| place));
            members = closed(Edits { scene, all: standing }, &first);
            settle(scene, standing, &members, takings.unwrap_or(&[]));
        }
        let mut known = Knowledge::default();
        members.iter().for_each(|at| known.include(scene.cx, scene.face(&standing[*at])));
        Self { members, known, sum: Sum::default(), ranking: Some(ranking) }
    }

    pub fn has(&self, at: usize) -> bool {
        self.members.last().is_some_and(|last| *last >= at) && self.members.binary_search(&at).is_ok()
    }

    pub fn members(&self) -> &[usize] {
        &self.members
    }

    /// Works out the members' offers. Of the sets, only the item's largest counts.
    pub fn make_offers(&mut self, edits: Edits, largest_set: Option<usize>) {
        let counted = self.members.iter().filter(|at| !edits.is_set(**at) || largest_set == Some(**at));
        self.sum = Sum::of(edits.scene, counted.map(|at| &edits.all[*at]));
    }

    pub fn lower_offers(&mut self, edits: Edits, increase: usize) {
        if !self.has(increase) {
            self.sum.lower_offers_by(edits.scene, &edits.all[increase]);
        }
    }

    /// What its best offer gains.
    pub fn bonus(&self) -> i128 {
        self.sum.best_bonus()
    }
}

fn is_decrease(row: &Row) -> bool {
    row.amount < 0 && row.kind != Kind::Count
}

fn is_settled_by_rule(scene: Scene, edit: &Standing) -> bool {
    let row = &scene.rows[edit.row];
    let finds_any = || row.only_seen && edit.worth < 0;
    row.blind().is_some() && (finds_any() || -edit.worth < row.asked())
}

/// Those of the `first` edits that know no other, not even by way of each other. A fold and its shares stay together.
fn closed(edits: Edits, first: &[usize]) -> Vec<usize> {
    let (scene, mut members) = (edits.scene, first.to_vec());
    members.sort_unstable();
    let mut leaving = Vec::from_iter((0..edits.all.len()).filter(|at| members.binary_search(at).is_err()));
    let (mut others, mut has_fold_left) = (Earliest::default(), false);
    while !leaving.is_empty() {
        for face in leaving.iter().flat_map(|at| scene.faces(&edits.all[*at])) {
            others.include(face);
            has_fold_left |= face.kind == Kind::Fold;
        }
        let leaves = |at: &mut usize| {
            let is_fold = scene.rows[edits.all[*at].row].kind == Kind::Fold;
            is_fold && has_fold_left || knows_any(scene.cx, edits.face(*at), &others)
        };
        leaving = members.extract_if(.., leaves).collect();
    }
    members
}

fn knows_any(cx: Context, row: &Row, others: &Earliest) -> bool {
    row.kind != Kind::Fold && others.may_be_seen_or_followed_by(cx, row)
}

/// Says no, and changes nothing, if too many of the blind decreases are beside a cycle.
fn settle(scene: Scene, standing: &mut [Standing], members: &[usize], takings: &[Taking]) -> bool {
    let mut head = Vec::from_iter(members.iter().map(|at| standing[*at].clone()));
    let mut blinds = Blinds::default();
    for at in 0..head.len() {
        if scene.rows[head[at].row].blind().is_some() {
            head[at].worth = blinds.include(scene, &head, at, -head[at].worth);
        }
    }
    let place = |at: usize| members.binary_search(&at).ok();
    let within = |it: &Taking| Some(Taking { by: place(it.by)?, from: place(it.from)?, amount: it.amount });
    blinds.settle(scene, &mut head, &Vec::from_iter(takings.iter().filter_map(within)));
    if !blinds.is_tangled() {
        members.iter().zip(head).for_each(|(at, edit)| standing[*at].worth = edit.worth);
    }
    !blinds.is_tangled()
}
