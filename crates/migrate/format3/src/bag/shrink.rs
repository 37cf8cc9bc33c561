//! By how much many blind decreases have shrunk, without a pass over the spent rows for each.
//!
//! Which spent increases still stood for a decrease depends only on the removals and checkouts that it came after. So
//! decreases are grouped by those. There may be as many groups as removals, so they are put in *chains*, in which each
//! came after all that the last did. An increase that no longer stood for one group is then never looked at again in its
//! chain. If its decreases ask for so much that each would look at most of the others, it keeps running totals of those.
//! The answers are those of [`Tally::removed_since`], however the chains fall.

use std::ops::Range;

use foldhash::{HashMap, HashSet};

use super::long::Totals;
use super::row::{Kind, Row};
use super::sum::Scene;
use super::tally::{Removals, Tally};
use crate::wire::clamp;
use crate::{Dot, Numbered, Seen};

/// For up to this many decreases, a pass for each is cheaper.
const FEW: usize = 4;
/// A group begins a new chain unless it fits one of the last so many.
const OPEN_CHAINS: usize = 16;

/// Equal for decreases that came after the same removals and checkouts.
#[derive(Default, PartialEq, Eq, Hash)]
struct Earlier {
    /// The last removal of each origin.
    dots: Seen,
    /// The last of the decrease's own writer, by its place in [`Removers::by_number`], unless `dots` covers all those.
    own: Option<usize>,
    clears: usize,
}

/// An item's removals.
struct Removers<'a> {
    by_dot: Vec<&'a Row>,
    origins: Seen,
    /// Each with its writer and number, and the dots of that writer's removals up to it.
    by_number: Vec<((u64, u64), &'a Row, Seen)>,
}

impl<'a> Removers<'a> {
    fn of(scene: Scene<'a>, tally: &'a Tally) -> Self {
        let mut by_dot: Vec<_> = tally.removers(scene).collect();
        by_dot.sort_unstable_by_key(|row| row.dot);
        let numbered = |row: &&'a Row| row.name.numbered.map(|it| ((it.writer, it.number), *row, Seen::NONE));
        let mut by_number: Vec<_> = by_dot.iter().filter_map(numbered).collect();
        by_number.sort_unstable_by_key(|(name, ..)| *name);
        for of_one_writer in by_number.chunk_by_mut(|a, b| a.0.0 == b.0.0) {
            let mut dots = Seen::NONE;
            for (_, row, so_far) in of_one_writer {
                dots.add(row.dot);
                so_far.clone_from(&dots);
            }
        }
        Self { origins: by_dot.iter().map(|row| row.dot).collect(), by_dot, by_number }
    }

    fn count_through(&self, dot: Dot) -> usize {
        self.by_dot.partition_point(|row| row.dot <= dot)
    }

    fn count_below(&self, writer: u64, number: u64) -> usize {
        self.by_number.partition_point(|(name, ..)| *name < (writer, number))
    }

    fn writer(&self, own: usize) -> u64 {
        self.by_number[own].0.0
    }

    /// It follows [`Context::had`](super::row::Context::had).
    fn before(&self, scene: Scene, decrease: &Row) -> Option<Earlier> {
        let (cx, blind) = (scene.cx, decrease.blind()?);
        let last_had = |Dot { origin, .. }| {
            let own = if origin == decrease.dot.origin { decrease.dot.number.saturating_sub(1) } else { 0 };
            let number = cx.reach(&decrease.saw, origin).max(cx.reach(&blind.had, origin)).max(own);
            let last = self.count_through(Dot { origin, number }).checked_sub(1)?;
            Some(self.by_dot[last].dot).filter(|dot| dot.origin == origin)
        };
        let dots: Seen = self.origins.iter().filter_map(last_had).collect();
        let last_own = |Numbered { writer, number }| {
            let last = self.count_below(writer, number).checked_sub(1)?;
            (self.writer(last) == writer && !dots.covers(&self.by_number[last].2)).then_some(last)
        };
        let own = decrease.name.numbered.and_then(last_own);
        Some(Earlier { dots, own, clears: cx.clears.partition_point(|clear| clear.turn <= blind.turn) })
    }

    /// Whether `next` has all the removals of `last`, and the same checkouts.
    fn continues(&self, last: &Earlier, next: &Earlier) -> bool {
        let has_own = |own: usize| {
            next.own.is_some_and(|it| it >= own && self.writer(it) == self.writer(own))
                || next.dots.covers(&self.by_number[own].2)
        };
        last.clears == next.clears && next.dots.covers(&last.dots) && last.own.is_none_or(has_own)
    }

    /// At least the removals that `next` has beyond `last`, which it continues.
    fn between(&self, last: &Earlier, next: &Earlier) -> impl Iterator<Item = &'a Row> {
        let by_dot = next.dots.iter().flat_map(|dot| {
            let from = self.count_through(Dot { number: last.dots.get(dot.origin), ..dot });
            self.by_dot[from..self.count_through(dot)].iter().copied()
        });
        let by_number = next.own.into_iter().flat_map(|own| {
            let known = last.own.filter(|it| self.writer(*it) == self.writer(own) && *it <= own);
            let from = known.map_or_else(|| self.count_below(self.writer(own), 0), |it| it + 1);
            self.by_number[from..=own].iter().map(|(_, row, _)| *row)
        });
        by_dot.chain(by_number)
    }

    fn in_chains<T>(&self, mut groups: Vec<(Earlier, T)>) -> Vec<Vec<(Earlier, T)>> {
        let weight = |it: &Earlier| it.dots.iter().map(|dot| u128::from(dot.number)).sum::<u128>();
        groups.sort_by_cached_key(|(it, _)| (it.clears, weight(it), it.own));
        let mut chains: Vec<Vec<(Earlier, T)>> = Vec::new();
        for group in groups {
            let mut open = chains.iter_mut().rev().take(OPEN_CHAINS);
            match open.find(|chain| self.continues(&chain[chain.len() - 1].0, &group.0)) {
                Some(chain) => chain.push(group),
                None => chains.push(vec![group]),
            }
        }
        chains
    }
}

/// A way in which a decrease can have seen an increase. What it saw is a range of each origin, and one of its writer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sight {
    Dot(Dot),
    Number(u64, u64),
    /// A writer's decrease does not know these by their dots.
    DotOfWriter(u64, Dot),
    /// Any decrease may have seen a share of one.
    Fold,
}

impl Sight {
    fn all_of(row: &Row) -> impl Iterator<Item = Self> + use<> {
        let (dot, is_fold) = (row.dot, row.kind == Kind::Fold);
        let numbered = row.name.numbered.filter(|_| !is_fold).into_iter();
        let by_writer = numbered
            .flat_map(move |it| [Self::Number(it.writer, it.number), Self::DotOfWriter(it.writer, dot)]);
        by_writer.chain([if is_fold { Self::Fold } else { Self::Dot(dot) }])
    }
}

/// Some spent increases, each under every way in which it can be seen.
struct Spent {
    entries: Vec<(Sight, usize)>,
    origins: Seen,
}

impl Spent {
    fn of(scene: Scene, spent: &[usize]) -> Self {
        let sights = |at: &usize| Sight::all_of(&scene.rows[*at]).zip(std::iter::repeat(*at));
        let mut entries = Vec::from_iter(spent.iter().flat_map(sights));
        entries.sort_unstable();
        Self { entries, origins: spent.iter().map(|at| scene.rows[*at].dot).collect() }
    }

    fn range(&self, first: Sight, last: Sight) -> Range<usize> {
        self.entries.partition_point(|it| it.0 < first)..self.entries.partition_point(|it| it.0 <= last)
    }

    fn through(&self, dot: Dot, sight: impl Fn(Dot) -> Sight) -> Range<usize> {
        self.range(sight(Dot { number: 0, ..dot }), sight(dot))
    }

    fn below(&self, Numbered { writer, number }: Numbered) -> Range<usize> {
        let first_of = |number| self.entries.partition_point(|it| it.0 < Sight::Number(writer, number));
        first_of(0)..first_of(number)
    }

    /// How far a decrease saw each of their origins.
    fn dots_seen_by(&self, scene: Scene, decrease: &Row) -> impl Iterator<Item = Dot> {
        self.origins.iter().map(move |dot| Dot { number: scene.cx.reach(&decrease.saw, dot.origin), ..dot })
    }

    /// Ranges of entries that have at least what the decrease saw.
    fn seen_by(&self, scene: Scene, decrease: &Row) -> impl Iterator<Item = Range<usize>> {
        let by_dot = self.dots_seen_by(scene, decrease).map(|dot| self.through(dot, Sight::Dot));
        by_dot
            .chain(decrease.name.numbered.map(|it| self.below(it)))
            .chain([self.range(Sight::Fold, Sight::Fold)])
    }
}

/// How far one chain has come among some spent increases.
struct Progress<'a> {
    spent: &'a Spent,
    /// For each entry, itself, or a later one if none before that still stands.
    next: Vec<usize>,
}

impl<'a> Progress<'a> {
    fn new(spent: &'a Spent) -> Self {
        Self { spent, next: (0..=spent.entries.len()).collect() }
    }

    fn first_from(&mut self, mut entry: usize) -> usize {
        while self.next[entry] != entry {
            self.next[entry] = self.next[self.next[entry]];
            entry = self.next[entry];
        }
        entry
    }
}

/// The amounts of the entries that still stand in a chain, as a Fenwick tree. Only a dot or a number may remove them.
struct RunningTotals<'a> {
    progress: Progress<'a>,
    tree: Vec<i128>,
}

impl<'a> RunningTotals<'a> {
    fn of(scene: Scene, spent: &'a Spent, mut stands: impl FnMut(&Row) -> bool) -> Self {
        let mut totals = Self { progress: Progress::new(spent), tree: vec![0; spent.entries.len() + 1] };
        for (entry, (_, at)) in spent.entries.iter().enumerate() {
            match stands(&scene.rows[*at]) {
                true => totals.add(entry, scene.rows[*at].increases()),
                false => totals.progress.next[entry] = entry + 1,
            }
        }
        totals
    }

    fn add(&mut self, entry: usize, amount: i64) {
        let mut node = entry + 1;
        while node < self.tree.len() {
            self.tree[node] += i128::from(amount);
            node += 1 << node.trailing_zeros();
        }
    }

    fn total(&self, entries: Range<usize>) -> i128 {
        let nodes = |end: usize| std::iter::successors(Some(end), |node| Some(node & node.checked_sub(1)?));
        let before = |end| nodes(end).map(|node| self.tree[node]).sum::<i128>();
        before(entries.end) - before(entries.start)
    }

    /// Takes out what the chain's `removals` know, now that this one is among them.
    fn remove_by(&mut self, scene: Scene, removal: &Row, removals: &Removals) {
        let spent = self.progress.spent;
        let by_dot = scene.cx.saw(removal).map(|dot| spent.through(dot, Sight::Dot));
        for entries in by_dot.chain(removal.name.numbered.map(|it| spent.below(it))) {
            let mut entry = self.progress.first_from(entries.start);
            while entry < entries.end {
                let at = spent.entries[entry].1;
                let row = &scene.rows[at];
                for sight in Sight::all_of(row).filter(|_| removals.know(row)) {
                    let gone = spent.entries.partition_point(|it| *it < (sight, at));
                    self.add(gone, -row.increases());
                    self.progress.next[gone] = gone + 1;
                }
                entry = self.progress.first_from(entry + 1);
            }
        }
    }

    fn known_to(&self, scene: Scene, decrease: &Row) -> i64 {
        let (spent, own) = (self.progress.spent, decrease.name.numbered);
        let of_others = |dot: Dot| {
            let of_writer = |it: Numbered| spent.through(dot, |dot| Sight::DotOfWriter(it.writer, dot));
            self.total(spent.through(dot, Sight::Dot)) - own.map_or(0, |it| self.total(of_writer(it)))
        };
        let by_dot: i128 = spent.dots_seen_by(scene, decrease).map(of_others).sum();
        clamp(by_dot + own.map_or(0, |it| self.total(spent.below(it))))
    }
}

impl Tally {
    /// [`removed_since`](Self::removed_since) for each of these blind decreases.
    pub fn removed_since_each(
        &self,
        scene: Scene,
        decreases: &[&Row],
        among: impl Fn(usize) -> bool,
    ) -> Vec<i64> {
        if decreases.len() <= FEW {
            return decreases.iter().map(|row| self.removed_since(scene, row, &among)).collect();
        }
        let (mut removed, spent) =
            (vec![0; decreases.len()], Vec::from_iter(self.spent_increases(scene, among)));
        if spent.is_empty() {
            return removed;
        }
        let (removers, mut groups) = (Removers::of(scene, self), HashMap::<_, Vec<_>>::default());
        for (at, row) in decreases.iter().enumerate().filter(|(_, row)| self.may_have_shrunk(scene, row)) {
            removers.before(scene, row).into_iter().for_each(|it| groups.entry(it).or_default().push(at));
        }
        if groups.is_empty() {
            return removed;
        }
        let named: HashSet<_> = self.removers(scene).flat_map(Row::named).copied().collect();
        let is_plain = |at: &usize| {
            let row = &scene.rows[*at];
            !self.is_odd(scene, *at) && row.fingerprint().is_none_or(|it| !named.contains(&it))
        };
        let (plain, others): (Vec<_>, Vec<_>) = spent.into_iter().partition(is_plain);
        let indexes = [&plain, &others].map(|spent| Spent::of(scene, spent));
        for chain in removers.in_chains(groups.into_iter().collect()) {
            let (mut of_plain, mut of_others) = (Progress::new(&indexes[0]), Progress::new(&indexes[1]));
            let (mut last, mut removals) = (Earlier::default(), None::<Removals>);
            let (mut plain_looks, mut totals) = (plain.len(), None::<RunningTotals>);
            for (earlier, group) in chain {
                let so_far = removals.get_or_insert_default();
                for removal in removers.between(&last, &earlier).map(|it| self.narrowed(scene, it)) {
                    so_far.include(scene.cx, &removal);
                    totals.iter_mut().for_each(|totals| totals.remove_by(scene, &removal, so_far));
                }
                last = earlier;
                let (rows, mut looks) = (Vec::from_iter(group.iter().map(|at| decreases[*at])), others.len());
                let one_by_one =
                    |row: &&Row| self.removed_in_chain(scene, row, &mut of_others, &mut removals, &mut looks);
                let sums: Option<Vec<_>> = rows.iter().map(one_by_one).collect();
                let sums =
                    sums.unwrap_or_else(|| self.removed_since_alike(scene, &rows, &others, &mut removals));
                for ((at, row), sum) in group.into_iter().zip(rows).zip(sums) {
                    let looked = totals.is_none().then(|| {
                        self.removed_in_chain(scene, row, &mut of_plain, &mut removals, &mut plain_looks)
                    });
                    let more = looked.flatten().unwrap_or_else(|| {
                        let stands = |it: &Row| self.stood_for(scene, row, it, &mut removals);
                        let totals =
                            totals.get_or_insert_with(|| RunningTotals::of(scene, &indexes[0], stands));
                        totals.known_to(scene, row)
                    });
                    removed[at] = sum.saturating_add(more).min(row.asked());
                }
            }
        }
        removed
    }

    /// Whether a decrease can know the increase by another row, or know a part of it.
    fn is_odd(&self, scene: Scene, at: usize) -> bool {
        scene.rows[at].is_void || scene.rows[at].kind == Kind::Fold || self.twins(scene, at).len() > 1
    }

    /// Gives up after so many `looks` at increases that still stood. Totals are then cheaper.
    fn removed_in_chain(
        &self,
        scene: Scene,
        decrease: &Row,
        progress: &mut Progress,
        removals: &mut Option<Removals>,
        looks: &mut usize,
    ) -> Option<i64> {
        let (spent, mut sum) = (progress.spent, 0_i64);
        for entries in spent.seen_by(scene, decrease) {
            let mut entry = progress.first_from(entries.start);
            while entry < entries.end {
                let (sight, at) = spent.entries[entry];
                if !self.stood_for(scene, decrease, &scene.rows[at], removals) {
                    progress.next[entry] = entry + 1;
                } else {
                    *looks = looks.checked_sub(1)?;
                    let is_counted =
                        matches!(sight, Sight::Number(..)) && scene.cx.covers(&decrease.saw, &scene.rows[at]);
                    let increase = (!is_counted).then_some(at).into_iter();
                    sum = sum.saturating_add(self.removed_among(scene, decrease, increase, removals));
                    if sum >= decrease.asked() {
                        return Some(decrease.asked());
                    }
                }
                entry = progress.first_from(entry + 1);
            }
        }
        Some(sum)
    }

    /// For decreases that came after the same removals and checkouts.
    fn removed_since_alike(
        &self,
        scene: Scene,
        decreases: &[&Row],
        spent: &[usize],
        earlier: &mut Option<Removals>,
    ) -> Vec<i64> {
        let (rows, first) = (scene.rows, decreases[0]);
        if decreases.len() <= FEW {
            let removed = |row: &&Row| self.removed_among(scene, row, spent.iter().copied(), earlier);
            return decreases.iter().map(removed).collect();
        }
        let stood = spent.iter().copied().filter(|at| self.stood_for(scene, first, &rows[*at], earlier));
        let (odd, plain): (Vec<_>, Vec<_>) = stood.partition(|at| self.is_odd(scene, *at));
        let (folds, twinned): (Vec<_>, Vec<_>) = odd.into_iter().partition(|at| rows[*at].kind == Kind::Fold);
        let [of_plain, of_twinned] =
            [&plain, &twinned].map(|all| Totals::of(all.iter().map(|at| &rows[*at])));
        let removed = |row: &&Row| {
            let sum = of_plain.known_to(scene.cx, row);
            if sum >= row.asked() {
                return row.asked();
            }
            let twinned = if of_twinned.known_to(scene.cx, row) > 0 { &twinned[..] } else { &[] };
            let odd = self.removed_among(scene, row, folds.iter().chain(twinned).copied(), earlier);
            sum.saturating_add(odd).min(row.asked())
        };
        decreases.iter().map(removed).collect()
    }
}
