//! An item's standing rows as a [flow](super::network): increases are lots, and decreases take from those that they have seen.
//!
//! An add is one lot, with the key of each of its copies.
//!
//! Concurrent sets are layers. Each adds what it has above the next smaller, and whoever has seen one has seen all below it.
//! The sets of each [past](super::past) round are a stack of their own, since a set has no rival in another round.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::{SmallVec, smallvec};

use super::network::{Flow, Key, Keys, Sight};
use super::past::{self, is_kept_increase};
use crate::items::count::{Context, Effect, Fate};
use crate::items::row::{Kind, Row};
use crate::{EditId, Origin};

/// No row has a dot of this origin.
const LAYERS: u64 = Origin::RETIRED.0;

pub(in crate::items) struct Taking {
    pub flow: Flow,
    /// Of each lot and each taker, the row that speaks for it.
    pub lots: Vec<usize>,
    pub takers: Vec<usize>,
    pub sights: Vec<Sight>,
    /// The [round](past::round_of) of every copy of a set.
    pub rounds: BTreeMap<usize, u64>,
}

pub(in crate::items) fn key_of(add: &Row) -> Key {
    (add.dot.origin.0, add.dot.number, add.part)
}

fn is_standing(fate: Fate) -> bool {
    fate != Fate::Spent
}

/// Without the rows that have [lapsed](past).
pub(in crate::items) fn take(cx: Context, rows: &[(Row, Fate)]) -> Taking {
    match past::lapsed(cx, rows) {
        lapsed if lapsed.is_empty() => take_all(cx, rows),
        lapsed => take_without(cx, rows, &lapsed),
    }
}

pub(super) fn take_without(cx: Context, rows: &[(Row, Fate)], left_out: &BTreeSet<usize>) -> Taking {
    let mut rows = rows.to_vec();
    left_out.iter().for_each(|at| rows[*at].1 = Fate::Spent);
    take_all(cx, &rows)
}

/// The order is that of the dots, so that every replica shares the lots out alike.
pub(super) fn take_all(cx: Context, rows: &[(Row, Fate)]) -> Taking {
    let mut order = Vec::from_iter((0..rows.len()).filter(|at| is_standing(rows[*at].1)));
    order.sort_by_key(|at| (rows[*at].0.dot, rows[*at].0.part));
    let of = |kind| order.iter().copied().filter(move |at| rows[*at].0.kind == kind);
    let speaks = |at: &usize| rows[*at].1 != Fate::Duplicate;
    let mut by_id = BTreeMap::<EditId, Vec<usize>>::new();
    order
        .iter()
        .filter(|at| rows[**at].0.id != EditId::NONE)
        .for_each(|at| by_id.entry(rows[*at].0.id).or_default().push(*at));
    let with_id = |id| by_id.get(&id).into_iter().flatten().copied();
    let (mut flow, mut lots, mut takers, mut sights) = (Flow::default(), Vec::new(), Vec::new(), Vec::new());

    for at in of(Kind::Add).filter(speaks) {
        let row = &rows[at].0;
        let duplicates = with_id(row.id).filter(|it| !speaks(it)).map(|it| &rows[it].0);
        let copies = duplicates.filter(|it| it.is_copy_of(row)).chain([row]);
        flow.add_lot(Keys::from_iter(copies.map(key_of)), row.amount);
        lots.push(at);
    }
    let copies = |at: usize| with_id(rows[at].0.id).filter(move |it| rows[*it].0.is_copy_of(&rows[at].0));
    let round_of = |at: usize| past::round_of(copies(at).chain([at]).map(|it| rows[it].0));
    let rounds = BTreeMap::from_iter(of(Kind::Set).map(|at| (at, round_of(at))));
    let mut sets = Vec::from_iter(of(Kind::Set));
    sets.sort_by_key(|at| (rounds[at], rows[*at].0.amount));
    // Each with the number of layers before it. A layer's number is that of the last set of its amount.
    let mut stacks = Vec::<(u64, &[usize])>::new();
    for stack in sets.chunk_by(|a, b| rounds[a] == rounds[b]) {
        stacks.push((stacks.last().map_or(0, |(base, below)| base + below.len() as u64), stack));
    }
    let layer_of = |(base, stack): (u64, &[usize]), amount: i64| {
        base + stack.partition_point(|at| rows[*at].0.amount <= amount) as u64
    };
    for &stack in &stacks {
        let (mut layers, mut below) = (Vec::from_iter(stack.1.iter().copied().filter(speaks)), 0);
        layers.dedup_by_key(|at| rows[*at].0.amount);
        for at in layers {
            let amount = rows[at].0.amount;
            let key = (LAYERS, layer_of(stack, amount), 0);
            flow.add_lot(smallvec![key], amount - std::mem::replace(&mut below, amount));
            lots.push(at);
        }
    }
    let origins = BTreeSet::from_iter(of(Kind::Add).map(|at| rows[at].0.dot.origin));
    let range = |chain, after: u64, last| ((chain, after + 1, 0), (chain, last, u8::MAX));
    for at in of(Kind::Decrease).filter(speaks) {
        let (row, mut sight) = (&rows[at].0, Sight::new());
        let others = with_id(row.id).filter(|it| *it != at && rows[*it].0.is_copy_of(row));
        for binding in others.chain([at]).map(|it| rows[it].0.binding) {
            let mut ranges =
                Sight::from_iter(origins.iter().map(|origin| range(origin.0, 0, cx.reach(binding, *origin))));
            ranges.extend(
                binding
                    .spans()
                    .flat_map(|it| it.with_shadows_in(&cx.seen.merged))
                    .map(|it| range(it.origin.0, it.after, it.last)),
            );
            for id in binding.names() {
                let adds = with_id(id).filter(speaks).map(|it| &rows[it].0).filter(|it| it.kind == Kind::Add);
                ranges.extend(adds.map(|it| (key_of(it), key_of(it))));
            }
            for &stack in &stacks {
                let top = stack.1.iter().map(|at| &rows[*at].0).rfind(|it| cx.covers(binding, it));
                ranges.extend(top.map(|it| range(LAYERS, stack.0, layer_of(stack, it.amount))));
            }
            sight.extend(ranges.into_iter().filter(|it| it.0 <= it.1));
        }
        let own = with_id(row.id).map(|it| &rows[it].0);
        for later in own.filter(|it| is_later_part(it, row)) {
            let key @ (chain, number, part) = key_of(later);
            let around = |(first, last): (Key, Key)| match (first..=last).contains(&key) {
                true => [Some((first, (chain, number, part - 1))), Some(((chain, number, part + 1), last))],
                false => [Some((first, last)), None],
            };
            sight = sight.into_iter().flat_map(around).flatten().filter(|it| it.0 <= it.1).collect();
        }
        sights.push(sight.clone());
        flow.add_taker(sight, row.amount.saturating_neg());
        takers.push(at);
    }
    Taking { flow, lots, takers, sights, rounds }
}

/// Of the rows that count.
#[inline]
pub(in crate::items) fn effect(cx: Context, rows: &[Row], fates: &[Fate]) -> Effect {
    let by_flow = || {
        let fates = fates.iter().map(|fate| if *fate == Fate::Idle { Fate::Spent } else { *fate });
        take(cx, &Vec::from_iter(rows.iter().copied().zip(fates))).flow.effect()
    };
    let quick = effect_at_once(cx, rows, fates);
    debug_assert!(quick.is_none_or(|it| it == by_flow()));
    quick.unwrap_or_else(by_flow)
}

/// Lets each decrease take in turn, which needs no memory. That is a maximum unless one falls short while another could
/// make room for it. None if it may not be, or if there are layers, second copies or kept increases.
#[inline]
fn effect_at_once(cx: Context, rows: &[Row], fates: &[Fate]) -> Option<Effect> {
    let counting = || rows.iter().zip(fates).filter(|it| *it.1 == Fate::Counts).map(|it| it.0);
    if fates.contains(&Fate::Duplicate) || counting().filter(|row| row.kind == Kind::Set).nth(1).is_some() {
        return None;
    }
    let mut lots = SmallVec::<[(&Row, i64); 32]>::new();
    counting().filter(|row| row.kind.is_increase()).for_each(|row| lots.push((row, row.amount)));
    if lots.iter().any(|it| is_kept_increase(cx, it.0)) {
        return None;
    }
    let decreases = || counting().filter(|row| row.kind == Kind::Decrease);
    let sees = |by: &Row, lot: &Row| cx.covers(by.binding, lot) && !is_later_part(lot, by);
    let mut take = 0i64;
    for decrease in decreases() {
        let mut lack = decrease.amount.saturating_neg();
        for (lot, left) in lots.iter_mut().rev() {
            if lack > 0 && *left > 0 && sees(decrease, lot) {
                let share = lack.min(*left);
                (lack, *left) = (lack - share, *left - share);
            }
        }
        take = take.saturating_add(lack);
    }
    let is_in_sight = |(lot, left): &(&Row, i64)| *left > 0 && decreases().any(|by| sees(by, lot));
    let give = lots.iter().map(|it| it.1).fold(0, i64::saturating_add);
    (take == 0 || !lots.iter().any(is_in_sight)).then_some(Effect { take, give })
}

/// Of its own batch a decrease has seen the earlier parts and never the later ones, whichever copies it covers.
fn is_later_part(row: &Row, decrease: &Row) -> bool {
    row.kind == Kind::Add
        && (row.id, row.batch) == (decrease.id, decrease.batch)
        && row.id != EditId::NONE
        && row.part > decrease.part
}
