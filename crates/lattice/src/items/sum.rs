//! Replacing the oldest standing edits of a long item by a few rows with the same effect.
//!
//! An edit that saw only some of them could no longer take just those. So it takes two collections. The first *seals*
//! them: from then on a replica accepts no edit that would [cut into](super::sealed) them. The second *sums* them, once
//! every replica has had the seal and all that was accepted before is agreed.
//!
//! From format 5 on, a seal [spares](super::spared) each origin's last edits, wherever they go. Those keep their rows, and the
//! sum makes up the difference. Whatever takes one of them must take the whole sum, so that difference never changes.
//!
//! A sum is made of ordinary rows, so the [rule](super::count) knows nothing of it. Only a disk that was old, empty or given
//! up can bring an edit that cuts into one. That then takes the subtotals that it covers, and may [dispute](super::dispute) the item.

use std::collections::{BTreeMap, BTreeSet};

use super::binding::{NewBinding, Order};
use super::count::{self, Context, Fate};
use super::pile::{Counted, Pile};
use super::row::{Kind, Packed, Row, Rows};
use super::spared;
use crate::wire::Origins;
use crate::{Cut, Dot, EditId, Origin, Point, Seen, Span};

/// For each origin.
const MAX_SUBTOTALS: usize = 8;

/// The rows of a sum share their dots with rows that they replace, so they have parts that no batch has.
#[derive(Clone, Copy)]
enum Role {
    Subtotal = 128,
    /// An add of nothing, which keeps alive the decreases that saw a summed increase.
    Anchor,
    /// The largest set stays as a rival of later ones, and is taken back at once.
    LargestSet,
    TakenBack,
    /// Its place is the turn in which it was made.
    Seal,
    /// Stays for as long as the sum does.
    SummedSeal,
    /// What its decreases have taken from the increases that were spared.
    Debt,
    /// Goes first, and has what the spared decreases take. They would otherwise take it from an add that comes late.
    Advance,
}

/// What is known of the edits in a sum. It is kept in the row that seals it.
#[derive(Clone, Copy)]
pub(super) struct Sum<'a>(Row<'a>);

impl<'a> Sum<'a> {
    pub fn sealed_by(row: Row<'a>) -> Option<Self> {
        (row.kind == Kind::Seal && row.part == Role::SummedSeal as u8).then_some(Self(row))
    }

    /// Spent or not. The seal has the dot of the anchor.
    pub fn of(pile: Pile<'a>) -> Option<Self> {
        pile.within(Span::of(pile.rows_with(EditId::SUM).next()?.dot)).find_map(Self::sealed_by)
    }

    pub fn has(self, dot: Dot) -> bool {
        self.0.binding.saw().any(|last| last.origin == dot.origin && dot <= last)
    }

    pub fn is_covered_by(self, cx: Context, row: &Row) -> bool {
        self.0.binding.saw().all(|dot| cx.reach(row.binding, dot.origin) >= dot.number)
    }

    pub fn is_bought(self, cx: Context) -> bool {
        cx.bought.has(self.0.dot)
    }

    /// These have the dots of all its increases. Format 4 has kept only the last ones.
    pub fn blocks(self) -> impl Iterator<Item = Span> {
        let is_of_format_4 = self.0.binding.spans().next().is_none();
        let sealed = self.0.binding.saw().filter(move |_| is_of_format_4);
        self.0.binding.spans().chain(sealed.map(|dot| Span { after: 0, ..Span::of(dot) }))
    }

    /// Then each of its blocks has a subtotal of just its own adds.
    pub fn has_only_adds(self) -> bool {
        self.0.batch == 1
    }

    /// Of its increases.
    pub fn last_place(self) -> u64 {
        last_place_of(&self.0)
    }

    /// Whether one of its decreases found too little to take, and may have seen that edit.
    pub fn awaits(self, dot: Dot) -> bool {
        self.0.binding.awaits().any(|last| Span { after: 0, ..Span::of(last) }.has(dot))
    }
}

/// What a collection adds to a pile.
#[derive(Default)]
pub(super) struct Summed {
    rows: Vec<(Row<'static>, Option<NewBinding>)>,
    /// The copies of the increases that were just summed: each origin's numbers, and their ids.
    increases: Option<(Numbers, BTreeSet<EditId>)>,
}

type Numbers = BTreeMap<Origin, BTreeSet<u64>>;

/// Sums what is sealed, and seals more. The rows that it replaces are spent.
pub(super) fn step(
    pile: Pile,
    rows: &mut [(Row, Fate)],
    turn: u64,
    cut: &Cut,
    passed: &Seen,
    is_of_format_5: bool,
) -> Summed {
    let mut summed = Summed::default();
    let is_counter = rows.iter().all(|(row, _)| row.kind == Kind::Count);
    if is_counter {
        summed.total(rows, passed);
        return summed;
    }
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
        (count::slot(counted.place(row), row.amount), row.dot, row.part)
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

/// No decrease may go below this, since the seal's sum will have moved the increases up to there.
pub(super) fn last_place_of(seal: &Row) -> u64 {
    seal.binding.order().clock
}

pub(super) fn is_debt(row: &Row) -> bool {
    row.part == Role::Debt as u8
}

/// Whether it has a share of what a sum, or a migrated item, comes to.
pub(super) fn is_subtotal(row: &Row) -> bool {
    row.id == EditId::NONE && [0, Role::Subtotal as u8, Role::Advance as u8].contains(&row.part)
}

fn made(role: Role, dot: Dot, kind: Kind, place: u64, amount: i64) -> Row<'static> {
    Row { part: role as u8, place, ..Row::new(dot, kind, amount) }
}

impl Summed {
    /// Only a step takes from a counter, and it takes all that is agreed. So a counter needs no seal.
    fn total(&mut self, rows: &mut [(Row, Fate)], passed: &Seen) {
        let old: Vec<usize> =
            (0..rows.len()).filter(|at| rows[*at].1 == Fate::Counts && passed.has(rows[*at].0.dot)).collect();
        if let Some(dot) = old.iter().map(|at| rows[*at].0.dot).max().filter(|_| old.len() > 1) {
            let total = count::replay(old.iter().map(|at| &rows[*at].0)).total();
            self.add(made(Role::Subtotal, dot, Kind::Count, 0, total));
            spend(rows, &old, |_| ());
        }
    }

    fn add(&mut self, row: Row<'static>) {
        self.rows.push((row, None));
    }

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

    /// Puts its rows among these, in the order of their dots.
    pub fn merge_into(&self, bytes: &mut Vec<u8>, origins: Origins) {
        if self.rows.is_empty() {
            return;
        }
        let mut all = std::mem::take(bytes);
        for (row, binding) in &self.rows {
            Row { binding: binding.as_ref().map(NewBinding::get).unwrap_or_default(), ..*row }
                .write(&mut all, origins);
        }
        let mut sorted: Vec<Packed> = Rows { bytes: &all, origins }.collect();
        sorted.sort_by_key(|row| row.dot);
        sorted.iter().for_each(|row| bytes.extend_from_slice(row.bytes));
    }
}

fn sealing(sealed: &Seen, last_place: Option<u64>) -> NewBinding {
    NewBinding::new(
        sealed.iter(),
        [].into_iter(),
        [].into_iter(),
        last_place.map(telling).unwrap_or_default(),
    )
}

/// An order is stored only if it holds some name.
fn telling(last_place: u64) -> Order {
    Order { held: 1, clock: last_place, ..Order::default() }
}

/// The binding from which a [`Sum`] of these edits is read.
fn describing(
    cx: Context,
    sealed: &Seen,
    edits: &[Row],
    earlier: Option<Sum>,
    blocks: Vec<Span>,
) -> NewBinding {
    let found_too_little = count::replay(edits.iter()).take > 0;
    let waiting = edits
        .iter()
        .filter(|it| it.kind == Kind::Decrease && found_too_little)
        .chain(earlier.as_ref().map(|it| &it.0));
    let awaits =
        Seen::from_iter(waiting.flat_map(|it| it.binding.awaits()).filter(|dot| !cx.seen.agreed.has(*dot)));
    let clock = edits.iter().filter(|it| it.kind.is_increase()).map(|it| it.place).max().unwrap_or(0);
    NewBinding::with_spans(
        sealed.iter(),
        [].into_iter(),
        awaits.iter(),
        telling(clock),
        blocks.into_iter().filter(|it| cx.seen.agreed.get(it.origin) > 0),
        &[],
    )
}

/// Spans with the dots of the summed increases, and of the `spared` rows that the sum depends on: one for each origin, divided at these `ends`.
fn blocks(
    edits: &[Row],
    increases: &Numbers,
    spared: &[Row],
    earlier: Option<Sum>,
    ends: &BTreeSet<Dot>,
) -> Vec<Span> {
    let dots =
        increases.iter().flat_map(|(&origin, it)| it.iter().map(move |&number| Dot { origin, number }));
    // A subtotal may have outlived its seal.
    let unsealed = edits
        .iter()
        .filter(|it| is_subtotal(it) && earlier.is_none())
        .map(|it| Span { after: 0, ..Span::of(it.dot) });
    let mut blocks = Vec::from_iter(
        dots.chain(spared.iter().map(|it| it.dot))
            .map(Span::of)
            .chain(unsealed)
            .chain(earlier.into_iter().flat_map(Sum::blocks)),
    );
    blocks.sort_unstable();
    blocks.dedup_by(|next, kept| {
        let joins =
            next.origin == kept.origin && (next.after < kept.last || !ends.contains(&kept.last_dot()));
        kept.last = if joins { kept.last.max(next.last) } else { kept.last };
        joins
    });
    blocks
}

/// Spends these rows and their duplicates, and shows `note` each.
fn spend(rows: &mut [(Row, Fate)], chosen: &[usize], mut note: impl FnMut(&Row)) {
    let mut duplicates: Vec<_> =
        (0..rows.len()).filter(|at| rows[*at].1 == Fate::Duplicate).map(|at| (rows[at].0.id, at)).collect();
    duplicates.sort_unstable();
    for &at in chosen {
        let row = rows[at].0;
        let same_id = duplicates[duplicates.partition_point(|it| it.0 < row.id)..]
            .iter()
            .take_while(|it| it.0 == row.id);
        for other in same_id.map(|it| it.1).chain([at]) {
            if other == at || rows[other].0.is_copy_of(&row) {
                note(&rows[other].0);
                rows[other].1 = Fate::Spent;
            }
        }
    }
}

/// Joins the lightest neighbours, so that a large add keeps a subtotal to itself. Each has its last dot, or an old disk's
/// removal would take adds that it never saw.
fn subtotals(mut shares: Vec<(Dot, u64, i64)>, most: usize) -> Vec<(Dot, u64, i64)> {
    shares.sort_unstable();
    let mut totals: Vec<(Dot, u64, i64)> = Vec::new();
    for share in shares {
        let has_same_dot = totals.last().is_some_and(|last| last.0 == share.0);
        totals.push(share);
        let lightest = || (1..totals.len()).min_by_key(|at| totals[at - 1].2 + totals[*at].2);
        let at =
            if has_same_dot { Some(totals.len() - 1) } else { lightest().filter(|_| totals.len() > most) };
        if let Some(at) = at {
            let (later, earlier) = (totals.remove(at), &mut totals[at - 1]);
            *earlier = (later.0, earlier.1.max(later.1), earlier.2 + later.2);
        }
    }
    totals
}
