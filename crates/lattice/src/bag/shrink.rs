//! By how much many blind decreases have shrunk, without a pass over the spent rows for each.
//!
//! Which spent increases still stood for a decrease depends only on the removals and checkouts that it came after. So
//! decreases are grouped by those, and each group shares one pass. The answers are those of [`Tally::removed_since`].

use foldhash::HashMap;

use super::long::Totals;
use super::row::{Kind, Row};
use super::sum::Scene;
use super::tally::Tally;
use crate::{Dot, Numbered, Seen};

/// For up to this many decreases, a pass for each is cheaper.
const FEW: usize = 4;

/// Equal for decreases that came after the same removals and checkouts.
#[derive(PartialEq, Eq, Hash)]
struct Earlier {
    /// The last removal of each origin, and of the decrease's own writer.
    dots: Seen,
    own: Option<(u64, u64)>,
    clears: usize,
}

/// The dots and the writers' numbers of an item's removals, in order.
struct Removers {
    dots: Vec<Dot>,
    origins: Seen,
    numbers: Vec<(u64, u64)>,
}

impl Removers {
    fn of(scene: Scene, tally: &Tally) -> Self {
        let mut dots: Vec<_> = tally.removers(scene).map(|row| row.dot).collect();
        let numbers = tally.removers(scene).filter_map(|row| row.name.numbered);
        let mut numbers: Vec<_> = numbers.map(|it| (it.writer, it.number)).collect();
        dots.sort_unstable();
        numbers.sort_unstable();
        Self { origins: dots.iter().copied().collect(), dots, numbers }
    }

    /// It follows [`Context::had`](super::row::Context::had).
    fn before(&self, scene: Scene, decrease: &Row) -> Option<Earlier> {
        let (cx, blind) = (scene.cx, decrease.blind()?);
        let last_had = |Dot { origin, .. }| {
            let own = if origin == decrease.dot.origin { decrease.dot.number.saturating_sub(1) } else { 0 };
            let number = cx.reach(&decrease.saw, origin).max(cx.reach(&blind.had, origin)).max(own);
            let earlier = &self.dots[..self.dots.partition_point(|dot| *dot <= Dot { origin, number })];
            earlier.last().copied().filter(|dot| dot.origin == origin)
        };
        let last_own = |Numbered { writer, number }| {
            let earlier = &self.numbers[..self.numbers.partition_point(|it| *it < (writer, number))];
            earlier.last().copied().filter(|it| it.0 == writer)
        };
        Some(Earlier {
            dots: self.origins.iter().filter_map(last_had).collect(),
            own: decrease.name.numbered.and_then(last_own),
            clears: cx.clears.partition_point(|clear| clear.turn <= blind.turn),
        })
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
            groups.entry(removers.before(scene, row)).or_default().push(at);
        }
        for group in groups.into_values() {
            let rows = Vec::from_iter(group.iter().map(|at| decreases[*at]));
            let sums = self.removed_since_alike(scene, &rows, &spent);
            group.into_iter().zip(sums).for_each(|(at, sum)| removed[at] = sum);
        }
        removed
    }

    /// For decreases that came after the same removals and checkouts.
    fn removed_since_alike(&self, scene: Scene, decreases: &[&Row], spent: &[usize]) -> Vec<i64> {
        let (rows, first) = (scene.rows, decreases[0]);
        let mut earlier = None;
        if decreases.len() <= FEW {
            let removed = |row: &&Row| self.removed_among(scene, row, spent.iter().copied(), &mut earlier);
            return decreases.iter().map(removed).collect();
        }
        let stood = spent.iter().copied().filter(|at| self.stood_for(scene, first, &rows[*at], &mut earlier));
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
            let odd = self.removed_among(scene, row, folds.iter().chain(twinned).copied(), &mut earlier);
            sum.saturating_add(odd).min(row.asked())
        };
        decreases.iter().map(removed).collect()
    }
}
