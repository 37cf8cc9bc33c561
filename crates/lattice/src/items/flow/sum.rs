//! [Sums](crate::items::sum) that leave the flow of the remaining decreases as it is.

use std::collections::{BTreeMap, BTreeSet};

use super::{carry, taking};
use crate::items::binding::{NewBinding, Order};
use crate::items::carry::waits;
use crate::items::count::Fate;
use crate::items::pile::Pile;
use crate::items::row::{Kind, Row};
use crate::items::sum::{
    MAX_SUBTOTALS, Numbers, Role, Sum, Summed, blocks, describing, made, sealing, spend, subtotals,
};
use crate::spans::Spans;
use crate::{Cut, Dot, EditId, Point, Seen, Span};

/// Sums what is sealed, and seals more. The rows that it replaces are spent.
pub(in crate::items) fn step(
    pile: Pile,
    rows: &mut [(Row, Fate)],
    turn: u64,
    cut: &Cut,
    passed: &Seen,
) -> Summed {
    let mut summed = Summed::default();
    let Some(unsummed) = cut.unsummed.map(|it| it as usize) else { return summed };
    let seals =
        || rows.iter().filter(|(row, fate)| row.kind == Kind::Seal && *fate == Fate::Counts).map(|it| &it.0);
    let (mut sealed, sealed_in): (Seen, _) =
        (seals().flat_map(|seal| seal.binding.saw()).collect(), seals().map(|seal| seal.place).max());
    if sealed_in > Some(cut.turn) {
        return summed;
    } else if sealed_in > Some(0) {
        summed.sum_by_flow(pile, rows, &sealed);
    }
    let is_edit = |(row, fate): &&(Row, Fate)| {
        *fate == Fate::Counts && row.kind.has_amount() && row.part < Role::Subtotal as u8
    };
    let mut edits = Vec::from_iter(rows.iter().filter(is_edit).map(|it| &it.0));
    let has_sum = Sum::of(pile).is_some() && sealed_in.is_some();
    if edits.len() <= if has_sum { unsummed } else { 2 * unsummed } {
        return summed;
    }
    // A token that lacks a sealed edit must lack `unsummed` others: its origin's later ones, or those of a decrease that saw it.
    edits.sort_by_key(|row| (row.dot, row.part));
    let before = sealed.clone();
    for run in edits.chunk_by(|a, b| a.dot.origin == b.dot.origin) {
        let older = &run[..run.len().saturating_sub(unsummed)];
        older.iter().filter(|row| passed.has(row.dot)).for_each(|row| _ = sealed.add(row.dot));
    }
    let mut is_followed = vec![false; edits.len()];
    while let Some(at) = (0..edits.len())
        .rev()
        .find(|at| !is_followed[*at] && edits[*at].kind == Kind::Decrease && sealed.has(edits[*at].dot))
    {
        is_followed[at] = true;
        let seen = |row: &&&Row| {
            !sealed.has(row.dot) && passed.has(row.dot) && pile.cx.covers(edits[at].binding, row)
        };
        Vec::from_iter(edits.iter().filter(seen).map(|row| row.dot))
            .into_iter()
            .for_each(|dot| _ = sealed.add(dot));
    }
    // Hundreds of restarts would leave too many.
    if edits.iter().filter(|row| !sealed.has(row.dot)).count() > MAX_SPARED_ORIGINS * unsummed {
        edits
            .iter()
            .filter(|row| pile.cx.retired.has(row.dot) && passed.has(row.dot))
            .for_each(|row| _ = sealed.add(row.dot));
    }
    let new = Vec::from_iter(edits.iter().filter(|row| sealed.has(row.dot) && !before.has(row.dot)));
    if new.len() > unsummed / 8 {
        summed
            .rows
            .push((flagged(made(Role::Seal, new[0].dot, Kind::Seal, turn, 0)), Some(sealing(&sealed, None))));
    }
    summed
}

const MAX_SPARED_ORIGINS: usize = 8;

/// Whether new rows take from the item, though they lack some of its sealed edits.
pub(in crate::items) fn is_cut_by(pile: Pile, rows: &[Row]) -> bool {
    let takes = |row: &&Row| matches!(row.kind, Kind::Set | Kind::Remove) || row.amount < 0;
    let sealed: Seen = pile.count(Point::Merged).seals().flat_map(|seal| seal.binding.saw()).collect();
    let lacks_any = |row: &Row| sealed.iter().any(|dot| pile.cx.reach(row.binding, dot.origin) < dot.number);
    rows.iter().find(takes).is_some_and(lacks_any)
}

fn flagged(row: Row) -> Row {
    Row { is_of_flow: true, ..row }
}

impl Summed {
    /// Takes out the sealed decreases that have seen only sealed increases, with what they have taken. Then joins the
    /// sealed adds that no other decrease tells apart.
    fn sum_by_flow(&mut self, pile: Pile, rows: &mut [(Row, Fate)], sealed: &Seen) {
        let (cx, taking) = (pile.cx, taking::take(pile.cx, rows));
        let (waiting, row) = (carry::waiting_group(pile, rows, &taking), |at: usize| rows[at].0);
        let sets = Vec::from_iter(
            rows.iter().filter(|it| it.1 != Fate::Spent && it.0.kind == Kind::Set).map(|it| it.0),
        );
        let sees = |taker: usize, key| taking.sights[taker].iter().any(|it| (it.0..=it.1).contains(&key));
        let copies = |taker: usize| {
            let it = row(taking.takers[taker]);
            pile.rows_with(it.id)
                .filter(move |copy| copy.is_copy_of(&it) && cx.seen.agreed.has(copy.dot))
                .chain([it])
        };
        let set_of = |taker| {
            sets.iter()
                .filter(|set| copies(taker).any(|it| cx.covers(it.binding, set)))
                .max_by_key(|it| it.amount)
        };
        let adds =
            Vec::from_iter((0..taking.lots.len()).filter(|it| row(taking.lots[*it]).kind == Kind::Add));
        let key = |lot: usize| taking::key_of(&row(taking.lots[lot]));
        let mut stay = BTreeSet::from_iter(
            adds.iter().filter(|it| !sealed.has(row(taking.lots[**it]).dot)).map(|it| key(*it)),
        );
        let (mut gone, mut others): (Vec<_>, Vec<_>) = (0..taking.takers.len()).partition(|&taker| {
            let at = taking.takers[taker];
            sealed.has(row(at).dot)
                && !waiting.contains(&at)
                && !copies(taker).any(|it| waits(pile, &it))
                && set_of(taker).is_none_or(|it| sealed.has(it.dot))
        });
        let mut checked = 0;
        loop {
            let is_closed = |taker: &usize| {
                taking.sights[*taker].iter().all(|it| stay.range(it.0..=it.1).next().is_none())
            };
            others.extend(gone.extract_if(.., |it| !is_closed(it)));
            if checked == others.len() {
                break;
            }
            // A subtotal has only a dot, which cannot tell the parts of a decrease's own batch apart.
            for &taker in &others[std::mem::replace(&mut checked, others.len())..] {
                let id = row(taking.takers[taker]).id;
                let differs = |lot: &&usize| id > EditId::SUM && row(taking.lots[**lot]).id == id;
                stay.extend(adds.iter().filter(differs).map(|it| key(*it)));
            }
        }
        let gone = BTreeSet::from_iter(gone);
        let taken = |lot| taking.flow.users(lot).filter(|it| gone.contains(&it.0));
        let summed = Vec::from_iter(adds.iter().copied().filter(|it| !stay.contains(&key(*it))));
        let mut shares = BTreeMap::<_, Vec<_>>::new();
        let retired = BTreeSet::from_iter(
            summed
                .iter()
                .map(|it| row(taking.lots[*it]).dot)
                .filter(|it| cx.retired.has(*it))
                .map(|it| it.origin),
        );
        for &lot in &summed {
            let add = row(taking.lots[lot]);
            let left = add.amount - taken(lot).map(|it| it.1).sum::<i64>();
            if left > 0 {
                let seen_by = Vec::from_iter(others.iter().map(|it| sees(*it, key(lot))));
                let is_of_crowd = retired.len() > 256 && retired.contains(&add.dot.origin);
                shares
                    .entry(((!is_of_crowd).then_some(add.dot.origin), seen_by))
                    .or_default()
                    .push((add.dot, 1, left));
            }
        }
        let mut totals = Vec::new();
        let (mut seen_totals, is_divided) = (vec![Vec::new(); others.len()], shares.len() > MAX_SUBTOTALS);
        for ((origin, seen_by), shares) in shares {
            let is_small = is_divided || origin.is_some_and(|it| retired.contains(&it));
            let new = subtotals(shares, if is_small { 1 } else { MAX_SUBTOTALS });
            for (seen, _) in seen_totals.iter_mut().zip(seen_by).filter(|it| it.1) {
                seen.extend(new.iter().map(|it| it.0));
            }
            totals.extend(new);
        }
        // A decrease that stays covers the subtotals of what it saw, and no longer the summed adds.
        let is_summed = BTreeSet::from_iter(summed.iter().map(|it| taking.lots[*it]));
        let stands =
            |at: &usize| rows[*at].1 != Fate::Spent && row(*at).kind.is_increase() && !is_summed.contains(at);
        let standing = BTreeSet::from_iter((0..rows.len()).filter(stands).map(|at| row(at).dot));
        for (&taker, seen) in others.iter().zip(seen_totals) {
            let (it, mut spans) = (row(taking.takers[taker]), Spans::default());
            let has_any =
                |span: Span| standing.range(..=span.last_dot()).next_back().is_some_and(|dot| span.has(*dot));
            spans.extend(
                it.binding
                    .spans()
                    .filter(|it| !cx.seen.agreed.has(it.last_dot()) || it.with_shadows().any(has_any)),
            );
            spans.extend(
                seen.into_iter().filter(|dot| cx.reach(it.binding, dot.origin) < dot.number).map(Span::of),
            );
            self.spans.insert((it.dot, it.part), spans);
        }
        totals
            .iter()
            .for_each(|&(dot, place, amount)| self.add(made(Role::Subtotal, dot, Kind::Add, place, amount)));
        // A set stays as a rival of later ones, beside a decrease by what has been taken of it.
        let mut debts = BTreeMap::<Dot, i64>::new();
        for (taker, amount) in (adds.len()..taking.lots.len()).flat_map(taken) {
            *debts.entry(set_of(taker).unwrap().dot).or_default() -= amount;
        }
        for (dot, amount) in debts {
            let (none, spans) = ([].into_iter(), [Span::of(dot)].into_iter());
            let binding =
                NewBinding::with_spans(none.clone(), [].into_iter(), none, Order::default(), spans, &[]);
            self.rows.push((flagged(made(Role::Debt, dot, Kind::Decrease, 0, amount)), Some(binding)));
        }

        let earlier = rows.iter().filter(|it| it.1 != Fate::Spent).find_map(|it| Sum::sealed_by(it.0));
        let chosen = Vec::from_iter(
            summed.iter().map(|it| taking.lots[*it]).chain(gone.iter().map(|it| taking.takers[*it])),
        );
        let edits = Vec::from_iter(chosen.iter().map(|at| row(*at)));
        let first = edits
            .iter()
            .chain(&sets)
            .filter(|it| it.kind.is_increase() && sealed.has(it.dot))
            .map(|it| it.dot)
            .min();
        let mut numbers = Numbers::new();
        spend(rows, &chosen, |row| {
            if row.kind.is_increase() {
                numbers.entry(row.dot.origin).or_default().insert(row.dot.number);
            }
        });
        rows.iter_mut().filter(|(row, _)| row.kind == Kind::Seal).for_each(|(_, fate)| *fate = Fate::Spent);
        if let Some(first) = first {
            let is_whole_add = |row: &Row| {
                row.kind == Kind::Add && (row.id > EditId::SUM || earlier.is_some_and(Sum::has_only_adds))
            };
            let has_no_copies = numbers.values().map(BTreeSet::len).sum::<usize>()
                == BTreeSet::from_iter(edits.iter().map(|it| it.dot)).len();
            let has_only_adds =
                retired.len() <= 256 && has_no_copies && sets.is_empty() && edits.iter().all(is_whole_add);
            let ends = totals.iter().map(|it| it.0).filter(|_| has_only_adds).collect();
            let blocks = blocks(&edits, &numbers, &sets, earlier, &ends);
            self.add(Row { id: EditId::SUM, ..made(Role::Anchor, first, Kind::Add, 0, 0) });
            let seal = Row { batch: has_only_adds.into(), ..made(Role::SummedSeal, first, Kind::Seal, 0, 0) };
            self.rows.push((flagged(seal), Some(describing(cx, sealed, &[], earlier, blocks))));
        }
    }
}
