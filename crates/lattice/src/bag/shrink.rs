//! By how much many blind decreases have shrunk, without a pass over the spent rows for each.
//!
//! Which spent increases still stood for a decrease depends only on the removals and checkouts that it came after. So
//! decreases are grouped by those. There may be as many groups as removals, so they are put in *chains*, in which each
//! came after all that the last did. An increase that no longer stood for one group is then never looked at again in its
//! chain. The answers are those of [`Tally::removed_since`], however the chains fall.

use std::cell::LazyCell;

use foldhash::HashMap;

use super::long::Totals;
use super::row::{Kind, Row};
use super::sum::Scene;
use super::tally::{Removals, Tally};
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
    /// Any decrease may have seen a share of one.
    Fold,
}

/// The spent increases, each under every way in which it can be seen.
struct Spent {
    entries: Vec<(Sight, usize)>,
    origins: Seen,
}

impl Spent {
    fn of(rows: &[Row], spent: &[usize]) -> Self {
        let mut entries = Vec::new();
        for (at, row) in spent.iter().map(|at| (*at, &rows[*at])) {
            if row.kind == Kind::Fold {
                entries.push((Sight::Fold, at));
            } else {
                entries.push((Sight::Dot(row.dot), at));
                entries.extend(row.name.numbered.map(|it| (Sight::Number(it.writer, it.number), at)));
            }
        }
        entries.sort_unstable();
        Self { entries, origins: spent.iter().map(|at| rows[*at].dot).collect() }
    }

    /// Ranges of entries that have at least what the decrease saw.
    fn seen_by(&self, scene: Scene, decrease: &Row) -> impl Iterator<Item = std::ops::Range<usize>> {
        let of_origin = move |dot: Dot| {
            [0, scene.cx.reach(&decrease.saw, dot.origin)].map(|number| Sight::Dot(Dot { number, ..dot }))
        };
        let own = decrease.name.numbered.map(|it| [0, it.number].map(|n| Sight::Number(it.writer, n)));
        self.origins.iter().map(of_origin).chain(own).chain([[Sight::Fold; 2]]).map(|[first, last]| {
            self.entries.partition_point(|it| it.0 < first)..self.entries.partition_point(|it| it.0 <= last)
        })
    }
}

/// How far one chain has come.
struct Progress {
    removals: Option<Removals>,
    /// For each entry of [`Spent`], itself, or a later one if none before that still stands.
    next: Vec<usize>,
}

impl Progress {
    fn first_from(&mut self, mut entry: usize) -> usize {
        while self.next[entry] != entry {
            self.next[entry] = self.next[self.next[entry]];
            entry = self.next[entry];
        }
        entry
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
        let index = LazyCell::new(|| Spent::of(scene.rows, &spent));
        for chain in removers.in_chains(groups.into_iter().collect()) {
            let mut progress = Progress { removals: None, next: (0..=index.entries.len()).collect() };
            let mut last = Earlier::default();
            for (earlier, group) in chain {
                let removals = progress.removals.get_or_insert_default();
                for removal in removers.between(&last, &earlier) {
                    removals.include(scene.cx, &self.narrowed(scene, removal));
                }
                last = earlier;
                let (rows, mut looks) = (Vec::from_iter(group.iter().map(|at| decreases[*at])), spent.len());
                let one_by_one =
                    |row: &&Row| self.removed_in_chain(scene, row, &index, &mut progress, &mut looks);
                let sums: Option<Vec<_>> = rows.iter().map(one_by_one).collect();
                let sums = sums.unwrap_or_else(|| {
                    self.removed_since_alike(scene, &rows, &spent, &mut progress.removals)
                });
                group.into_iter().zip(sums).for_each(|(at, sum)| removed[at] = sum);
            }
        }
        removed
    }

    /// Gives up after so many `looks` at increases that still stood. One pass for the whole group is then cheaper.
    fn removed_in_chain(
        &self,
        scene: Scene,
        decrease: &Row,
        spent: &Spent,
        progress: &mut Progress,
        looks: &mut usize,
    ) -> Option<i64> {
        let mut sum = 0_i64;
        for entries in spent.seen_by(scene, decrease) {
            let mut entry = progress.first_from(entries.start);
            while entry < entries.end {
                let (sight, at) = spent.entries[entry];
                if !self.stood_for(scene, decrease, &scene.rows[at], &mut progress.removals) {
                    progress.next[entry] = entry + 1;
                } else {
                    *looks = looks.checked_sub(1)?;
                    let is_counted =
                        matches!(sight, Sight::Number(..)) && scene.cx.covers(&decrease.saw, &scene.rows[at]);
                    let increase = (!is_counted).then_some(at).into_iter();
                    sum = sum.saturating_add(self.removed_among(
                        scene,
                        decrease,
                        increase,
                        &mut progress.removals,
                    ));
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
        let is_plain = |at: &usize| {
            !rows[*at].is_void && rows[*at].kind != Kind::Fold && self.twins(scene, *at).len() <= 1
        };
        let (plain, odd): (Vec<_>, Vec<_>) = stood.partition(is_plain);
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
