//! [Sums](crate::items::sum) of the start of a replay.
//!
//! From format 5 on, a seal [spares](super::spared) each origin's last edits, wherever they go. Those keep their rows, and the
//! sum makes up the difference. Whatever takes one of them must take the whole sum, so that difference never changes.

use std::collections::{BTreeMap, BTreeSet};

use super::spared;
use crate::bounds::MAX_SUBTOTALS;
use crate::items::count::{Context, Fate};
use crate::items::pile::{Counted, Pile};
use crate::items::row::{Kind, Row};
use crate::items::sum::{
    Numbers, Role, Sum, Summed, blocks, describing, last_place_of, made, sealing, spend, subtotals,
};
use crate::{Cut, EditId, Origin, Point, Seen, Span};

/// Sums what is sealed, and seals more. The rows that it replaces are spent.
pub(in crate::items) fn step(
    pile: Pile,
    rows: &mut [(Row, Fate)],
    turn: u64,
    cut: &Cut,
    passed: &Seen,
    is_of_format_5: bool,
) -> Summed {
    let mut summed = Summed::default();
    let Some(unsummed) = cut.unsummed.map(|it| it as usize) else { return summed };
    let seals =
        || rows.iter().filter(|(row, fate)| row.kind == Kind::Seal && *fate == Fate::Counts).map(|it| &it.0);
    let (mut sealed, sealed_in): (Seen, _) =
        (seals().flat_map(|seal| seal.binding.saw()).collect(), seals().map(|seal| seal.place).max());
    let last_place = seals().map(last_place_of).max().unwrap_or(0);
    // Only an item's first sum waits for twice so many.
    let max_edits = if is_of_format_5 && Sum::of(pile).is_some() && sealed_in.is_some() {
        unsummed
    } else {
        2 * unsummed
    };
    if sealed_in > Some(cut.turn) || sealed_in <= Some(0) && rows.len() <= max_edits {
        return summed;
    }
    let mut line: Vec<usize> =
        (0..rows.len()).filter(|at| rows[*at].1 == Fate::Counts && rows[*at].0.kind.has_amount()).collect();
    let counted = pile.count(Point::Agreed);
    line.sort_by_cached_key(|at| {
        let row = &rows[*at].0;
        (super::slot(counted.place(row), row.amount), row.dot, row.part)
    });
    if sealed_in > Some(0) {
        let is_announced =
            |row: &&Row| sealed.has(row.dot) || !row.kind.is_increase() || counted.place(row) <= last_place;
        let in_order = || line.iter().map(|at| &rows[*at].0);
        let span = spared::end_of_sum(pile.cx, in_order().take_while(is_announced), &sealed, passed);
        let has_anchor = in_order().take(span).any(|row| row.kind.is_increase() && sealed.has(row.dot));
        let end = if is_of_format_5 && has_anchor {
            span
        } else {
            in_order().take_while(|row| sealed.has(row.dot)).count()
        };
        if is_of_format_5
            && in_order().skip(end).any(|row| row.part >= Role::Subtotal as u8 && row.id <= EditId::SUM)
        {
            // A late edit has come between the rows of the last sum. A later seal will take it in.
            rows.iter_mut().filter(|it| it.0.part == Role::Seal as u8).for_each(|it| it.1 = Fate::Spent);
        } else {
            summed.sum_up(pile, &counted, rows, &line[..end], &sealed, is_of_format_5.then_some(unsummed));
        }
        line.retain(|at| rows[*at].1 == Fate::Counts);
    }
    let line = Vec::from_iter(line.iter().map(|at| &rows[*at].0));
    let edits = |line: &[&Row]| line.iter().filter(|row| row.part < Role::Subtotal as u8).count();
    if edits(&line) <= max_edits {
        return summed;
    }
    let older = line[..line.len() - unsummed].iter().take_while(|row| passed.has(row.dot)).count();
    let (chosen, too_few) = match is_of_format_5 {
        true => (spared::rows_to_seal(pile.cx, &counted, &line, older, &sealed, unsummed), unsummed / 8),
        false => (line[..older].to_vec(), 0),
    };
    if edits(&chosen) > too_few {
        chosen.iter().for_each(|row| _ = sealed.add(row.dot));
        let end = spared::end_of_sum(pile.cx, line.iter().copied(), &sealed, passed);
        let increases = line[..end].iter().filter(|row| is_of_format_5 && row.kind.is_increase());
        let binding = sealing(&sealed, increases.map(|row| counted.place(row)).max());
        summed.rows.push((made(Role::Seal, chosen[0].dot, Kind::Seal, turn, 0), Some(binding)));
    }
    summed
}

impl Summed {
    /// Sums the sealed rows in `start`, which is the start of the replay. Format 4 has no `max_retired_origins`.
    fn sum_up(
        &mut self,
        pile: Pile,
        counted: &Counted,
        rows: &mut [(Row, Fate)],
        start: &[usize],
        sealed: &Seen,
        max_retired_origins: Option<usize>,
    ) {
        let whole =
            Vec::from_iter(start.iter().map(|at| Row { place: counted.place(&rows[*at].0), ..rows[*at].0 }));
        // A row that has held it down may be summed.
        start.iter().zip(&whole).filter(|it| !sealed.has(it.1.dot)).for_each(|(at, row)| rows[*at].0 = *row);
        let (edits, spared): (Vec<Row>, Vec<Row>) = whole.iter().partition(|row| sealed.has(row.dot));
        let start = &Vec::from_iter(start.iter().copied().filter(|at| sealed.has(rows[*at].0.dot)));
        let replay = || start.iter().map(|at| &rows[*at].0);
        let (cx, first) = (pile.cx, replay().find(|row| row.kind.is_increase()).copied());
        if let Some(first) = first {
            self.add(Row { id: EditId::SUM, ..made(Role::Anchor, first.dot, Kind::Add, 0, 0) });
            self.rows
                .push((made(Role::SummedSeal, first.dot, Kind::Seal, 0, 0), Some(sealing(sealed, None))));
        }
        if let Some(set) = replay().filter(|row| row.kind == Kind::Set).max_by_key(|row| row.amount) {
            self.add(made(Role::LargestSet, set.dot, Kind::Set, 0, set.amount));
            self.add(made(Role::TakenBack, set.dot, Kind::Count, 0, -set.amount));
        }
        let due = spared::due_of_sum(&whole, sealed, self.rows.iter().map(|it| &it.0));
        if let Some(first) = first.filter(|_| due.amount < 0) {
            self.add(made(Role::Debt, first.dot, Kind::Count, due.last_place, due.amount));
        }
        if let Some(first) = first.filter(|_| due.advance > 0) {
            self.add(made(Role::Advance, first.dot, Kind::Count, 0, due.advance));
        }
        // Decreases have taken the oldest first. A removal that saw only the older part then leaves all that it may.
        let (mut left, mut shares) = (due.amount.max(0), BTreeMap::<_, Vec<_>>::new());
        for row in replay().rev().filter(|row| row.amount > 0) {
            let share = row.amount.min(left);
            left -= share;
            if share > 0 {
                let key = (cx.retired.has(row.dot), row.dot.origin);
                shares.entry(key).or_default().push((row.dot, counted.place(row).max(1), share));
            }
        }
        let retired = shares.split_off(&(true, Origin(0))).into_values();
        // A removal that has seen one origin would take the others' adds with a shared subtotal. So only a crowd shares.
        let is_crowd = retired.len() > max_retired_origins.unwrap_or(0);
        let mut totals = match is_crowd {
            true => subtotals(retired.flatten().collect(), MAX_SUBTOTALS),
            false => retired.flat_map(|it| subtotals(it, 1)).collect(),
        };
        totals.extend(shares.into_values().flat_map(|it| subtotals(it, MAX_SUBTOTALS)));
        for &(dot, place, amount) in &totals {
            self.add(made(Role::Subtotal, dot, Kind::Add, place, amount));
        }

        let earlier = rows.iter().filter(|it| it.1 != Fate::Spent).find_map(|it| Sum::sealed_by(it.0));
        let (mut numbers, mut ids) = (Numbers::new(), BTreeSet::new());
        spend(rows, start, |row| {
            if row.kind.is_increase() {
                numbers.entry(row.dot.origin).or_default().insert(row.dot.number);
                ids.insert(row.id);
            }
        });
        rows.iter_mut().filter(|(row, _)| row.kind == Kind::Seal).for_each(|(_, fate)| *fate = Fate::Spent);
        let seal = self.rows.iter_mut().find(|it| it.0.kind == Kind::Seal);
        if let Some((seal, binding)) = seal.filter(|_| max_retired_origins.is_some()) {
            let is_whole_add = |row: &Row| {
                row.kind == Kind::Add && (row.id > EditId::SUM || earlier.is_some_and(Sum::has_only_adds))
            };
            let has_no_copies = numbers.values().map(BTreeSet::len).sum::<usize>()
                == BTreeSet::from_iter(edits.iter().map(|it| it.dot)).len();
            let has_only_adds = !is_crowd && has_no_copies && whole.iter().all(is_whole_add);
            let ends = totals.iter().map(|it| it.0).filter(|_| has_only_adds).collect();
            let blocks = blocks(&edits, &numbers, if has_only_adds { &[] } else { &spared }, earlier, &ends);
            (seal.batch, *binding) =
                (has_only_adds.into(), Some(describing(cx, sealed, &whole, earlier, blocks)));
        }
        self.increases = Some((numbers, ids));
    }

    /// A decrease names the sum if it saw an increase in it.
    pub fn is_named_by(&self, cx: Context, Row { kind, binding, .. }: &Row) -> bool {
        let Some((numbers, ids)) = &self.increases else {
            return binding.names().any(|id| id == EditId::SUM);
        };
        let saw = numbers.keys().map(|&origin| Span { origin, after: 0, last: cx.reach(*binding, origin) });
        let has_any = |Span { origin, after, last }| {
            numbers.get(&origin).and_then(|it| it.range(after + 1..).next()).is_some_and(|it| *it <= last)
        };
        let by_dot = || saw.chain(binding.spans().flat_map(Span::with_shadows)).any(has_any);
        *kind == Kind::Decrease && (by_dot() || binding.names().any(|id| ids.contains(&id)))
    }

    pub fn has_increases(&self) -> bool {
        self.increases.is_some()
    }
}
