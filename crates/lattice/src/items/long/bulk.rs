//! Spending a large share of a [`Tally`]'s rows. Building its trees anew is then quicker than taking the rows out.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use super::tally::{FIRST_DOT, Group, INCREASES, Key, Standing, Step, after_origin};
use super::update::Update;
use crate::items::count::Fate;
use crate::items::replay::slot;
use crate::items::row::Kind;
use crate::items::tree::{Entry, Only, Tree};
use crate::{Dot, EditId, Seen};

impl Update<'_, '_> {
    /// `reach` gives the last number to spend of a key's group and origin.
    pub(super) fn spend_in_bulk(&mut self, reach: impl Fn(Key) -> u64, spared: &[Dot]) {
        let (mut left, taken) = self.beyond(reach, spared);
        let (pairs, mut duplicates) = (LazyCell::new(|| self.pairs_of_copies()), Vec::new());
        let is_taken =
            |(group, dot, _): Key| !spared.contains(&dot) && taken.get(&group).is_some_and(|it| it.has(dot));
        left.retain(|entry| {
            let is_spent = entry.has_duplicate && self.has_copy(entry, &pairs, is_taken);
            duplicates.extend((is_spent && entry.kind.is_increase()).then_some(entry.dot));
            !is_spent
        });
        self.tally.standing = Tree::from_sorted(&left);
        self.count_anew(&left);
        self.wake_in_bulk(&left, |dot| {
            is_taken((INCREASES, dot, 0)) || duplicates.binary_search(&dot).is_ok()
        });
    }

    /// The entries that are spared or out of reach, in order, and the reach in each group. It looks at no others.
    fn beyond(&self, reach: impl Fn(Key) -> u64, spared: &[Dot]) -> (Vec<Standing>, BTreeMap<Group, Seen>) {
        let (standing, spared) = (&self.tally.standing, BTreeSet::from_iter(spared.iter().copied()));
        let (mut left, mut taken, mut from) =
            (Vec::with_capacity(standing.len()), BTreeMap::<_, Seen>::new(), (0, FIRST_DOT, 0));
        while let Some(first @ (group, dot, _)) = standing.first_from(from).map(|it| it.key()) {
            let last = Dot { number: reach(first), ..dot };
            from = after_origin(first);
            for &dot in spared.range(dot..).take_while(|it| **it <= last) {
                standing.visit(&((group, dot, 0)..(group, dot, u8::MAX)), |run| left.extend_from_slice(run));
            }
            standing.visit(&((group, last, u8::MAX)..from), |run| left.extend_from_slice(run));
            taken.entry(group).or_default().add(last);
        }
        (left, taken)
    }

    /// Each dot with every other that has its id, in order. To look each up by its id would miss the cache every time.
    fn pairs_of_copies(&self) -> Vec<(Dot, Dot)> {
        let (mut pairs, mut same) = (Vec::new(), Vec::<(EditId, Dot)>::new());
        self.tally.copies.visit(&(..), |run| {
            for &Only((id, dot)) in run.iter().filter(|it| it.0.0 != EditId::NONE) {
                same.retain(|it| it.0 == id);
                pairs.extend(same.iter().flat_map(|it| [(it.1, dot), (dot, it.1)]));
                same.push((id, dot));
            }
        });
        pairs.sort_unstable_by_key(|it| it.0);
        pairs
    }

    fn has_copy(&self, entry: &Standing, pairs: &[(Dot, Dot)], is_wanted: impl Fn(Key) -> bool) -> bool {
        let (group, dot, part) = entry.key();
        let others = pairs[pairs.partition_point(|it| it.0 < dot)..].iter().take_while(|it| it.0 == dot);
        let mut rows =
            others.filter(|it| is_wanted((group, it.1, part))).flat_map(|it| self.source.rows_at(it.1));
        rows.any(|other| self.source.row(dot, part).is_some_and(|row| other.is_copy_of(&row)))
    }

    fn count_anew(&mut self, left: &[Standing]) {
        (self.tally.sets, self.tally.field_bytes, self.tally.put_count) = Default::default();
        (self.tally.marks, self.tally.flow, self.tally.may_lapse_anew) = ([0; 3], None, true);
        let mut steps = Vec::with_capacity(left.len());
        for entry in left.iter().filter(|it| it.fate == Fate::Counts) {
            entry.mark.inspect(|it| self.tally.marks[*it as usize] += 1);
            match entry.kind {
                Kind::Set | Kind::Put => self.count(*entry, 1),
                _ => steps.push(Step { slot: slot(entry.place, entry.amount), amount: entry.amount }),
            }
        }
        // Each origin's are nearly in order, which this sort makes use of.
        steps.sort_by_key(|step| step.slot);
        steps.dedup_by(|next, kept| {
            let is_same = next.slot == kept.slot;
            kept.amount = kept.amount.wrapping_add(if is_same { next.amount } else { 0 });
            is_same
        });
        steps.retain(|step| step.amount != 0);
        self.tally.line = Tree::from_sorted(&steps);
        self.moved.extend(left.iter().filter(|it| it.is_lowered).map(|it| it.dot));
    }

    /// Has the decreases judged again that watch a dot whose increase may be spent, or up to which none is left.
    fn wake_in_bulk(&mut self, left: &[Standing], may_be_spent: impl Fn(Dot) -> bool) {
        let decreases = Firsts::of(left, |kind| kind == Kind::Decrease);
        let (increases, mut kept) = (Firsts::of(left, Kind::is_increase), Vec::new());
        let watching = std::mem::take(&mut self.tally.watching);
        if decreases.0.is_empty() {
            return;
        }
        watching.visit(&(..), |run| {
            for &Only(key @ (watched, dot, part)) in run.iter().filter(|it| decreases.has_any_through(it.0.1))
            {
                match increases.has_any_through(watched) && !may_be_spent(watched) {
                    true => kept.push(Only(key)),
                    false => self.unbacked.push((dot, part)),
                }
            }
        });
        self.tally.watching = Tree::from_sorted(&kept);
    }
}

/// Each origin's first standing row of some kinds.
struct Firsts(Vec<Dot>);

impl Firsts {
    /// The kinds are of one group.
    fn of(standing: &[Standing], is_wanted: impl Fn(Kind) -> bool) -> Self {
        let mut firsts = Vec::<Dot>::new();
        for dot in standing.iter().filter(|it| is_wanted(it.kind)).map(|it| it.dot) {
            firsts.extend(Some(dot).filter(|_| firsts.last().is_none_or(|last| last.origin != dot.origin)));
        }
        Self(firsts)
    }

    fn has_any_through(&self, dot: Dot) -> bool {
        self.0.iter().any(|first| first.origin == dot.origin && first.number <= dot.number)
    }
}
