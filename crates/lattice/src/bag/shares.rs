//! What a fold must keep of its edits, while an edit that it leaves out could tell them apart.
//!
//! The edit that fills a gap in a writer's numbers comes after the summed ones, and before that writer's later edits,
//! which the summed ones saw. So it can change which decreases are forgiven, and what those later edits found. One number
//! would then give another quantity than the edits did: after "number 2 is -1" and 200 adds, a number 1 of +5 would
//! make 205 in place of 204.
//!
//! Such a fold is split into a few *shares*, which count in its place. Each sums the increases, or the decreases, that no
//! *observer* can tell apart. An observer is an edit outside the fold that saw only a part of it, or that a part of it saw.
//! Of the summed increases' [offers](super::sum), only those are kept that could still be the best.

use std::collections::{BTreeMap, BTreeSet};

use super::fold::MAX_PAIRS;
use super::order::Order;
use super::row::{Detail, Kind, Row, Share};
use super::sum::{Scene, Standing, Sum};
use crate::{Dot, EditName, Numbered, Seen};

/// A bit for each of some observers, offers or shares.
type Mask = u128;

/// With more observers or shares than this, the edits wait for the gap to be filled.
pub(super) const MAX_SHARES: usize = Mask::BITS as usize;

/// So that no item is too large to be summed around a gap, if little else makes that dear.
const PAIRS_FOR_EACH_EDIT: usize = 32;

fn mask<T>(all: impl IntoIterator<Item = T>, mut is_in: impl FnMut(T) -> bool) -> Mask {
    all.into_iter().enumerate().fold(0, |mask, (at, it)| mask | Mask::from(is_in(it)) << at)
}

/// How many more pairs of edits may be compared.
struct Budget(usize);

impl Budget {
    fn spend(&mut self, pairs: usize) -> Option<()> {
        self.0 = self.0.checked_sub(pairs)?;
        Some(())
    }
}

/// How a summed edit stands to the observers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Ties {
    /// The blind decreases that found it, and the increases that forgive it.
    seen_by: Mask,
    /// The decreases that it forgives.
    forgives: Mask,
}

#[derive(Clone, Copy)]
pub(super) struct Split<'a> {
    pub scene: Scene<'a>,
    pub observers: &'a [&'a Standing],
}

impl Split<'_> {
    /// The shares of `fold`, which sums the edits `inside`.
    pub fn shares(self, inside: &[&Standing], fold: &Row) -> Option<Vec<Share>> {
        let scene = self.scene;
        let budget = &mut Budget(MAX_PAIRS + PAIRS_FOR_EACH_EDIT * inside.len());
        budget.spend(inside.len() * self.observers.len()).filter(|_| self.observers.len() <= MAX_SHARES)?;
        let ties = |edit| self.ties(scene.face(edit), edit.worth, |row| scene.knows(row, edit));
        let edits = inside.iter().copied().filter(|edit| edit.worth != 0 || scene.increases_in(edit) > 0);
        let edits: Vec<_> = edits.map(|edit| (edit, ties(edit))).collect();
        let offers = self.best_offers(&edits, budget).filter(|offers| offers.len() <= MAX_SHARES)?;
        budget.spend(edits.len() * offers.len())?;

        let mut decreases = BTreeMap::<_, Vec<_>>::new();
        for &(edit, ties) in edits.iter().filter(|(edit, _)| edit.worth < 0) {
            decreases
                .entry((ties, mask(&offers, |offer| scene.is_after(offer, edit))))
                .or_default()
                .push(edit);
        }
        if decreases.len() > MAX_SHARES {
            return None;
        }
        let ordered: Vec<_> =
            decreases.values().map(|all| (all, Order::of(scene, all.iter().copied()))).collect();
        let mut increases = BTreeMap::<_, Vec<_>>::new();
        for &(edit, ties) in edits.iter().filter(|(edit, _)| edit.worth >= 0) {
            let mut pairs = ordered.len();
            let forgives = mask(&ordered, |(all, order)| {
                let doubtful = all[order.in_doubt(scene, edit).start..].iter().inspect(|_| pairs += 1);
                doubtful.into_iter().all(|decrease| scene.is_after(edit, decrease))
            });
            budget.spend(pairs)?;
            increases.entry((ties, forgives)).or_default().push(edit);
        }
        if decreases.len() + increases.len() > MAX_SHARES {
            return None;
        }

        let decreases = decreases.iter().map(|((ties, _), edits)| self.share(edits, *ties, fold));
        let increases = increases.iter().map(|(&(ties, forgives), edits)| {
            let makes_offer = offers.iter().any(|offer| edits.iter().any(|edit| edit.is(offer)));
            Some(Share { forgives, makes_offer, ..self.share(edits, ties, fold)? })
        });
        decreases.chain(increases).collect()
    }

    /// Of an edit with this worth and this [face](Scene::face).
    fn ties(self, face: &Row, worth: i64, is_known_to: impl Fn(&Row) -> bool) -> Ties {
        let (scene, observers) =
            (self.scene, || self.observers.iter().map(|it| (*it, &self.scene.rows[it.row])));
        let seen_by = mask(observers(), |(observer, row)| match worth {
            ..0 => {
                (row.amount > 0 || row.blind().is_some()) && is_known_to(row) && !scene.knows(face, observer)
            }
            0.. => row.blind().is_some() && is_known_to(row),
        });
        let forgives = mask(observers(), |(observer, row)| {
            worth >= 0 && row.amount < 0 && scene.knows(face, observer) && !is_known_to(row)
        });
        Ties { seen_by, forgives }
    }

    /// The increases whose offers may count: in the whole sum, or in the quantity that a blind observer found.
    fn best_offers<'e>(
        self,
        edits: &[(&'e Standing, Ties)],
        budget: &mut Budget,
    ) -> Option<Vec<&'e Standing>> {
        let blind =
            (0..self.observers.len()).filter(|at| self.scene.rows[self.observers[*at].row].blind().is_some());
        let found_by = |at| Vec::from_iter(edits.iter().map(|(_, ties)| ties.seen_by >> at & 1 == 1));
        let pasts: BTreeSet<_> = blind.map(found_by).chain([vec![true; edits.len()]]).collect();
        let mut best = BTreeSet::new();
        for past in pasts {
            let past = Vec::from_iter((0..edits.len()).filter(|at| past[*at]));
            best.extend(self.best_offers_among(edits, &past, budget)?);
        }
        Some(best.into_iter().map(|at| edits[at].0).collect())
    }

    /// Two offers stay as far apart as they are, whatever comes, if they forgive the same observers and count the same.
    /// What they lose for forgiving an observer must be the same too, since that one may end or take nothing.
    fn best_offers_among(
        self,
        edits: &[(&Standing, Ties)],
        past: &[usize],
        budget: &mut Budget,
    ) -> Option<Vec<usize>> {
        let scene = self.scene;
        let sum = Sum::with_every_offer(scene, past.iter().map(|at| edits[*at].0), budget.0)?;
        let offers =
            Vec::from_iter(past.iter().filter(|at| edits[**at].0.worth > 0).zip(sum.every_offer(scene)));
        let mut by_forgiven = BTreeMap::<_, Vec<_>>::new();
        for (at, (increase, _)) in &offers {
            by_forgiven.entry(edits[**at].1.forgives).or_default().push(*increase);
        }
        by_forgiven.values_mut().for_each(|all| all.sort_by_key(|increase| increase.until()));
        let observers: Vec<_> = self.observers.iter().map(|observer| sum.locate(scene, observer)).collect();

        let (mut best, mut last) = (BTreeMap::new(), None);
        for &(&at, (increase, offer)) in &offers {
            let (Some((number, bonus)), forgives) = (offer, edits[at].1.forgives) else { continue };
            if last.replace((number, forgives)) == Some((number, forgives)) {
                continue;
            }
            let counted = mask(&observers, |it| it.edit().worth > 0 && sum.counts_for(increase, it));
            let lost = by_forgiven.iter().filter(|(theirs, _)| forgives & !**theirs != 0).map(|(_, all)| {
                let late_enough = &all[all.partition_point(|other| other.until() < increase.until())..];
                let counted = late_enough.iter().filter(|other| sum.counts_for(increase, other));
                counted.map(|other| i128::from(other.edit().worth)).sum::<i128>()
            });
            let best = best.entry((forgives, counted, Vec::from_iter(lost))).or_insert((bonus, at));
            *best = (bonus, at).max(*best);
            if sum.pairs() > budget.0 {
                return None;
            }
        }
        budget.spend(sum.pairs() + past.len())?;
        Some(best.into_values().map(|(_, at)| at).collect())
    }

    /// It takes the dot, the number and the past of one of its edits, so that it has the same ties.
    fn share(self, edits: &[&Standing], ties: Ties, fold: &Row) -> Option<Share> {
        let scene = self.scene;
        let amount = edits.iter().try_fold(0, |sum: i64, edit| sum.checked_add(edit.worth))?;
        let increases = edits.iter().fold(0, |sum: i64, edit| sum.saturating_add(scene.increases_in(edit)));
        let like = |row: &Row| {
            let saw = if row.kind == Kind::Fold { Seen::NONE } else { row.saw.clone() };
            Share::face(row.dot, row.name.numbered, amount, saw)
        };
        let has_ties = |face: &Row| {
            self.ties(face, amount, |row| scene.cx.knows(row, face) || scene.cx.knows(row, fold)) == ties
        };
        let face = edits.iter().flat_map(|edit| scene.faces(edit)).map(like).find(has_ties)?;
        Some(Share { face, increases, forgives: 0, makes_offer: false })
    }
}

impl Share {
    pub fn face(dot: Dot, numbered: Option<Numbered>, amount: i64, saw: Seen) -> Row {
        let (name, kind, detail) =
            (EditName { id: 0, numbered, by_number: false }, Kind::Change, Detail::None);
        Row {
            dot,
            depth: 0,
            kind,
            amount,
            name,
            only_seen: false,
            is_void: false,
            outlives_an_increase: false,
            spared_through: 0,
            saw,
            detail,
        }
    }
}
