//! A [sum](crate::items::sum) that changes no quantity, now or after any edit that can still come.
//!
//! The [seal](super::seal) makes that possible. A later removal takes all the sealed rows at once, and a later decrease has
//! seen all the sealed increases. So it no longer matters which decrease saw which of them, as long as each has what it had.
//!
//! The flow puts each sealed row in one of three [states](State). *Used up* rows cancel each other, and just go. *Contested*
//! ones stay as they are. The others are *served*. What is left of their increases goes into subtotals, and what the
//! remaining decreases have taken of them goes into one advance, which those decreases are given to see.
//!
//! A sealed decrease that has seen an unsealed increase stays, since a later decrease may lack that increase.

use std::collections::{BTreeMap, BTreeSet};

use super::carry::exhausted;
use super::past;
use super::seal;
use super::taking::{self, Taking};
use crate::bounds::{MAX_PAST_ROUNDS, MAX_SUBTOTALS, crossed};
use crate::items::binding::{Binding, NewBinding, Order};
use crate::items::carry::{is_carried, waits};
use crate::items::count::Fate;
use crate::items::pile::Pile;
use crate::items::row::{Kind, Row};
use crate::items::sum::{
    Numbers, Role, Sum, Summed, blocks, describing, is_made, made, sealing, spend, subtotals,
};
use crate::{Cut, Dot, EditId, Origin, Seen, Span};

/// Whether no sum can stand for the rows, until a checkout or a removal takes those of past rounds.
pub(in crate::items) fn must_wait(pile: Pile, rows: &[(Row, Fate)]) -> bool {
    let mut sets = rows.iter().filter(|it| it.1 != Fate::Spent && it.0.kind == Kind::Set);
    crossed!(MAX_PAST_ROUNDS, sets.any(|it| it.0.binding.order().past_round > MAX_PAST_ROUNDS as u64))
        || !past::lapsed(pile.cx, rows).is_empty()
}

/// Sums what is sealed, and seals more. The rows that it replaces are spent.
pub(in crate::items) fn step(
    pile: Pile,
    rows: &mut [(Row, Fate)],
    turn: u64,
    cut: &Cut,
    passed: &Seen,
) -> Summed {
    let standing = || rows.iter().filter(|it| it.1 != Fate::Spent).map(|it| &it.0);
    let kept = standing().filter(|row| is_carried(row)).map(|row| row.dot).collect();
    let mut summed = Summed { kept, ..Summed::default() };
    let Some(unsummed) = cut.unsummed else { return summed };
    let seals = || standing().filter(|row| row.kind == Kind::Seal);
    let sealed = Seen::from_iter(seals().flat_map(|seal| seal.binding.saw()));
    let seal = |dot, sealed: &Seen| {
        (flagged(made(Role::Seal, dot, Kind::Seal, turn, 0)), Some(sealing(sealed, None)))
    };
    match seals().map(|seal| (seal.place, seal.dot)).max() {
        Some((sealed_in, _)) if sealed_in > cut.turn => return summed,
        Some((1.., dot)) => match Plan::of(pile, rows, &sealed, passed) {
            Some(plan) => plan.carry_out(pile, rows, (dot, &sealed), &mut summed),
            None => {
                // The same seal with this turn makes the sum wait for a later cut.
                rows.iter_mut().filter(|it| it.0.part == Role::Seal as u8).for_each(|it| it.1 = Fate::Spent);
                summed.rows.push(seal(dot, &sealed));
                return summed;
            }
        },
        _ => {}
    }
    let wider = seal::widen(pile, rows, &sealed, (cut, passed), unsummed as usize);
    summed.rows.extend(wider.map(|(dot, sealed)| seal(dot, &sealed)));
    summed
}

fn flagged(row: Row) -> Row {
    Row { is_of_flow: true, ..row }
}

/// Of an increase or a decrease. A decrease is *open* while it may yet turn out to have seen more.
#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// It is in the exhausted group even without the open decreases, so nothing that comes can change its share.
    UsedUp,
    /// It is in the exhausted group only with those. An increase that comes late may free some of it.
    Contested,
    /// It is not in the exhausted group.
    Served,
}

/// What a sum comes to. Rows are given by their indexes.
#[derive(Default)]
struct Plan {
    /// The rows that go.
    summed: Vec<usize>,
    /// What no decrease has taken of each served add.
    left: Vec<(Dot, i64)>,
    /// The decreases that stay and have taken from rows that go, and how much together.
    advanced: Vec<usize>,
    advance: i64,
    /// By their [rounds](past::round_of).
    stacks: BTreeMap<u64, Stack>,
}

/// The sealed sets that are each other's rivals.
#[derive(Default)]
struct Stack {
    largest: Option<usize>,
    /// Of the largest.
    amount: i64,
    /// The amounts up to which they are used up, and contested.
    used: i64,
    contested: i64,
    /// Of the served layers.
    taken: i64,
}

impl Stack {
    fn served_set(&self) -> Option<usize> {
        self.largest.filter(|_| self.amount > self.used.max(self.contested))
    }
}

impl Plan {
    /// None while a contested decrease could reach the sealed rows through an increase whose copies are not all here.
    fn of(pile: Pile, rows: &[(Row, Fate)], sealed: &Seen, passed: &Seen) -> Option<Self> {
        let (row, by_id) = (|at: usize| &rows[at].0, ById::of(rows));
        let flows = Flows::of(pile, rows, &by_id, sealed, passed);
        let Taking { flow, lots, takers, sights, rounds } = &flows.taking;
        let sees_any = |taker: usize, keys: &BTreeSet<_>| {
            sights[taker].iter().any(|it| keys.range(it.0..=it.1).next().is_some())
        };
        let keys_of = |is_wanted: &dyn Fn(usize) -> bool| {
            let wanted = (0..lots.len()).filter(|lot| is_wanted(lots[*lot]));
            BTreeSet::from_iter(wanted.flat_map(|lot| flow.keys(lot)).copied())
        };
        let unpassed = keys_of(&|at| !passed.has(row(at).dot));
        if takers.iter().any(|at| flows.state(*at) == State::Contested)
            && (0..takers.len()).any(|it| flows.state(takers[it]) == State::Served && sees_any(it, &unpassed))
        {
            return None;
        }

        let is_set = |at: &usize| rows[*at].1 == Fate::Counts && row(*at).kind == Kind::Set;
        let sets = Vec::from_iter((0..rows.len()).filter(is_set).filter(|at| sealed.has(row(*at).dot)));
        let stack_of = |at: usize| rounds.get(&at).copied().unwrap_or(0);
        let mut stacks = BTreeMap::<u64, Stack>::new();
        for &at in &sets {
            let stack = stacks.entry(stack_of(at)).or_default();
            if stack.largest.is_none_or(|it| (row(it).amount, row(it).dot) <= (row(at).amount, row(at).dot)) {
                (stack.largest, stack.amount) = (Some(at), row(at).amount);
            }
        }
        let sealed_amounts = BTreeMap::from_iter(stacks.iter().map(|(round, it)| (*round, it.amount)));
        let sealed_amount = |at: usize| sealed_amounts.get(&stack_of(at)).copied().unwrap_or(0);
        // Whoever has seen a set has seen the smaller ones.
        let is_sealed = |at: usize| {
            if is_set(&at) { row(at).amount <= sealed_amount(at) } else { sealed.has(row(at).dot) }
        };
        let mut unsealed = keys_of(&|at| !is_sealed(at));
        let stays = |taker: usize, unsealed: &BTreeSet<_>| {
            let at = takers[taker];
            !is_sealed(at)
                || flows.open.contains(&at)
                || flows.state(at) == State::Contested
                || sees_any(taker, unsealed)
        };
        // A decrease does not see the later adds of its own batch. It could not tell them from the others in a subtotal.
        for taker in (0..takers.len()).filter(|it| flows.state(takers[*it]) != State::Served) {
            let own = || by_id.get(row(takers[taker]).id).copied();
            if row(takers[taker]).batch != 0 && stays(taker, &unsealed) {
                let later = own().filter(|it| it.kind == Kind::Add && it.part > row(takers[taker]).part);
                let is_covered =
                    |add: &Row| own().any(|it| pile.cx.covers(it.binding, &Row { id: EditId::NONE, ..*add }));
                let covered = Vec::from_iter(later.filter(is_covered));
                let copies = own().filter(|it| covered.iter().any(|add| add.is_copy_of(it)));
                unsealed.extend(copies.map(|add| taking::key_of(&add)));
            }
        }
        let staying = Vec::from_iter((0..takers.len()).map(|taker| stays(taker, &unsealed)));

        let mut plan = Self::default();
        plan.summed.extend(takers.iter().zip(&staying).filter(|it| !it.1).map(|it| it.0));
        for (lot, &at) in lots.iter().enumerate() {
            let (state, amount) = (flows.state(at), row(at).amount);
            let (stack, mut taken) = (stacks.entry(stack_of(at)).or_default(), 0);
            let is_unsealed = flow.keys(lot).iter().any(|key| unsealed.contains(key));
            if state == State::Served && !is_unsealed {
                for (taker, share) in flow.users(lot) {
                    taken += share;
                    plan.advance += if staying[taker] { share } else { 0 };
                    plan.advanced.extend(staying[taker].then_some(takers[taker]));
                }
            }
            match (is_set(&at), state) {
                (true, State::UsedUp) => stack.used = amount.min(stack.amount),
                (true, State::Contested) => stack.contested = amount,
                (true, State::Served) => stack.taken += taken,
                _ if row(at).id == EditId::SUM => plan.summed.push(at),
                _ if state == State::Contested || is_unsealed => {}
                _ => {
                    plan.summed.push(at);
                    plan.left.extend(
                        (state == State::Served && amount > 0).then_some((row(at).dot, amount - taken)),
                    );
                }
            }
        }
        let is_contested = |at: &usize| {
            let stack = &stacks[&stack_of(*at)];
            (stack.used + 1..=stack.contested).contains(&row(*at).amount)
        };
        plan.summed.extend(sets.iter().filter(|at| !is_contested(at)));
        Some(Self { stacks, ..plan })
    }

    /// `home` is the dot of the seal, which the rows without a dot of their own get.
    fn carry_out(
        &self,
        pile: Pile,
        rows: &mut [(Row, Fate)],
        (home, sealed): (Dot, &Seen),
        summed: &mut Summed,
    ) {
        let standing = Vec::from_iter(rows.iter().filter(|it| it.1 != Fate::Spent).map(|it| it.0));
        let earlier = standing.iter().find_map(|row| Sum::sealed_by(*row));
        let edits = Vec::from_iter(self.summed.iter().map(|at| rows[*at].0));
        let mut copies = Numbers::new();
        spend(rows, &self.summed, |row| _ = copies.entry(row.dot.origin).or_default().insert(row.dot.number));
        rows.iter_mut().filter(|(row, _)| row.kind == Kind::Seal).for_each(|(_, fate)| *fate = Fate::Spent);

        let folded = Seen::from_iter(pile.cx.retired.stood_for(sealed.retirements()));
        let totals = self.subtotals(pile, &folded);
        totals.iter().for_each(|&(dot, amount)| summed.add(made(Role::Subtotal, dot, Kind::Add, 1, amount)));
        self.make_rows(rows, home, summed);
        // A retirement takes an origin that has no row out of the seal, and a token that lacks its edits would then pass.
        // A decrease that stays may yet be dropped as idle.
        let stay = rows.iter().filter(|it| it.1 != Fate::Spent && it.0.kind.is_increase()).map(|it| it.0.dot);
        let in_use = Seen::from_iter(stay.chain(summed.rows.iter().map(|it| it.0.dot)));
        let is_lost = |dot: &Dot| in_use.get(dot.origin) == 0 && sealed.has(*dot) && !folded.has(*dot);
        for dot in Seen::from_iter(edits.iter().map(|row| row.dot).filter(is_lost)).iter() {
            summed.add(made(Role::Subtotal, dot, Kind::Add, 1, 0));
        }

        // An old disk's edit can be held against each subtotal only if that has just whole adds of one origin.
        let amounts = Vec::from_iter(standing.iter().copied().filter(|row| row.kind.has_amount()));
        let has_only_adds = folded.is_empty()
            && amounts.iter().all(|row| row.kind != Kind::Decrease)
            && edits.iter().all(|row| {
                row.kind == Kind::Add && (!is_made(row) || earlier.is_some_and(Sum::has_only_adds))
            })
            && copies.values().map(BTreeSet::len).sum::<usize>()
                == BTreeSet::from_iter(edits.iter().map(|it| it.dot)).len();
        let blocks = match has_only_adds {
            true => blocks(&edits, &copies, &[], earlier, &totals.iter().map(|it| it.0).collect()),
            false => blocks(&edits, &copies, &amounts, earlier, &BTreeSet::new()),
        };
        let seal = Row { batch: has_only_adds.into(), ..made(Role::SummedSeal, home, Kind::Seal, 0, 0) };
        summed.rows.push((flagged(seal), Some(describing(pile.cx, sealed, &[], None, blocks))));
    }

    /// The `folded` origins share theirs.
    fn subtotals(&self, pile: Pile, folded: &Seen) -> Vec<(Dot, i64)> {
        let mut shares = BTreeMap::<Option<Origin>, Vec<_>>::new();
        for &(dot, left) in self.left.iter().filter(|it| it.1 > 0) {
            shares.entry((!folded.has(dot)).then_some(dot.origin)).or_default().push((dot, 1, left));
        }
        let join = |(origin, shares): (Option<Origin>, Vec<(Dot, u64, i64)>)| {
            let is_elder = origin.is_some() && pile.cx.retired.has(shares[0].0);
            crossed!(MAX_SUBTOTALS, shares.len() > MAX_SUBTOTALS);
            subtotals(shares, if is_elder { 1 } else { MAX_SUBTOTALS })
        };
        shares.into_iter().flat_map(join).map(|(dot, _, amount)| (dot, amount)).collect()
    }

    /// All but the subtotals and the seal.
    fn make_rows(&self, rows: &[(Row, Fate)], home: Dot, summed: &mut Summed) {
        let decrease = |role, dot, amount: i64, name: Option<EditId>| {
            let (none, span) = ([].into_iter(), name.is_none().then_some(Span::of(dot)).into_iter());
            let binding =
                NewBinding::with_spans(none.clone(), name.into_iter(), none, Order::default(), span, &[]);
            (flagged(made(role, dot, Kind::Decrease, 0, -amount)), Some(binding))
        };
        summed.add(Row { id: EditId::SUM, ..made(Role::Anchor, home, Kind::Add, 0, 0) });
        // A set stays as the rival of concurrent ones. One decrease falls short, so that the sets are still exhausted.
        let of_round = |round: &u64| Binding::default().with_past_round(*round);
        for (round, stack) in self.stacks.iter().filter(|it| it.1.used > 0) {
            let set = made(Role::UsedSet, home, Kind::Set, 0, stack.used);
            summed
                .rows
                .push((Row { id: EditId::SUM, part: set.part + *round as u8, ..set }, of_round(round)));
        }
        let used: i64 = self.stacks.values().map(|it| it.used).sum();
        summed.rows.extend((used > 0).then(|| decrease(Role::TakenBack, home, used + 1, Some(EditId::SUM))));
        for (round, stack) in &self.stacks {
            let Some(set) = stack.served_set().map(|at| rows[at].0) else { continue };
            summed.rows.push((made(Role::LargestSet, set.dot, Kind::Set, 0, set.amount), of_round(round)));
            summed.rows.extend((stack.taken > 0).then(|| decrease(Role::Debt, set.dot, stack.taken, None)));
        }
        let served_sets = self.stacks.values().filter_map(Stack::served_set).map(|at| rows[at].0.dot);
        // No exhausted decrease has seen the dot of a served increase.
        let served = self.left.iter().map(|it| it.0).chain(served_sets);
        if let Some(dot) = served.min().filter(|_| self.advance > 0) {
            summed.add(made(Role::Advance, dot, Kind::Add, 1, self.advance));
            summed.advance =
                Some((dot, self.advanced.iter().map(|at| (rows[*at].0.dot, rows[*at].0.part)).collect()));
        }
    }
}

/// The standing rows of the edits, in the order of their ids.
struct ById<'r, 'a>(Vec<&'r Row<'a>>);

impl<'r, 'a> ById<'r, 'a> {
    fn of(rows: &'r [(Row<'a>, Fate)]) -> Self {
        let standing = rows.iter().filter(|it| it.1 != Fate::Spent && it.0.id > EditId::SUM);
        let mut rows = Vec::from_iter(standing.map(|it| &it.0));
        rows.sort_by_key(|row| row.id);
        Self(rows)
    }

    fn get(&self, id: EditId) -> impl Iterator<Item = &'r Row<'a>> {
        self.0[self.0.partition_point(|row| row.id < id)..]
            .iter()
            .copied()
            .take_while(move |row| row.id == id)
    }
}

/// The flow of an item, but for the open decreases that have seen the whole seal. Those are like any that come later.
struct Flows {
    taking: Taking,
    open: BTreeSet<usize>,
    used_up: BTreeSet<usize>,
    exhausted: BTreeSet<usize>,
}

impl Flows {
    fn of(pile: Pile, rows: &[(Row, Fate)], by_id: &ById, sealed: &Seen, passed: &Seen) -> Self {
        let decreases =
            (0..rows.len()).filter(|at| rows[*at].0.kind == Kind::Decrease && rows[*at].1 != Fate::Spent);
        let copies = |at: usize| {
            let row = rows[at].0;
            by_id.get(row.id).copied().filter(move |it| it.is_copy_of(&row)).chain([row])
        };
        // A replica that lacks what a decrease awaits may take another copy of it.
        let is_open = |it: Row| !passed.has(it.dot) || it.binding.waits_beyond(passed) || waits(pile, &it);
        let open = BTreeSet::from_iter(decreases.filter(|at| copies(*at).any(is_open)));
        let is_late = |at: &usize| {
            copies(*at).all(|it| !sealed.has(it.dot))
                && copies(*at).any(|it| seal::has_seen_all(pile.cx, &it, sealed))
        };
        let late = BTreeSet::from_iter(open.iter().copied().filter(is_late));
        let without = |left_out: &BTreeSet<usize>| taking::take_without(pile.cx, rows, left_out);
        let taking = without(&late);
        let used_up = if open == late { exhausted(&taking) } else { exhausted(&without(&open)) };
        Self { exhausted: exhausted(&taking), taking, open, used_up }
    }

    fn state(&self, at: usize) -> State {
        match (self.used_up.contains(&at), self.exhausted.contains(&at)) {
            (true, _) => State::UsedUp,
            (false, true) => State::Contested,
            (false, false) => State::Served,
        }
    }
}
