//! What a blind decrease takes in a long item: at most the quantity that it found, as in [any other](super::super::blind).
//!
//! That depends on what earlier blind decreases took. Writers' numbers and twins can put those in a cycle, but dots
//! cannot, since a token names only edits that exist. So decreases are settled in the order of the dots that they saw.
//! One that is known without its dot is supposed to take the most that it could.

use std::cmp::Reverse;

use smallvec::SmallVec;

use super::super::forget::Earliest;
use super::index::Past;
use super::offer::{Within, knows, same_writer};
use super::run::Column;
use super::twins::OtherCopies;
use super::{Edits, LongSum};
use crate::wire::clamp;
use crate::{Dot, Numbered};

/// Of the lanes' increases, a blind decrease tries the offers of so many with the largest debts, and of so many of the
/// latest.
const OFFERS_TRIED: usize = 3;

/// The decreases that one edit came after.
struct Earlier {
    past: Past,
    odd: u128,
    /// Its writer's decreases below this number are settled, and so are the odd ones that have a bit.
    settled_below: Option<Numbered>,
    settled_odd: u128,
}

impl LongSum {
    /// Follows the `news`, which are these `increases` and `decreases`, and gains all that has changed with them.
    /// Returns the decreases that it has settled.
    pub(super) fn settle(
        &mut self,
        edits: Edits,
        increases: &[usize],
        decreases: &[usize],
        news: &mut Earliest,
    ) -> Vec<usize> {
        let mut blinds = self.affected(edits, false, decreases, news);
        blinds.retain(|at| self.notes[*at].rest.is_some());
        for at in blinds.iter().copied() {
            let most = self.most_taken_by(edits, at);
            if std::mem::replace(&mut self.figures[at].amounts[Column::Most as usize], most) != most {
                self.touch(edits, at, news);
            }
        }
        self.sum_up(edits);

        let increases = self.affected(edits, true, increases, news);
        for at in increases.iter().copied() {
            self.figures[at].debts[Column::Most as usize] = clamp(self.debt_at_most(edits, at));
        }
        increases.into_iter().for_each(|at| self.touch(edits, at, news));
        self.sum_up(edits);

        blinds.extend(self.affected(edits, false, &[], news));
        let mut later = self.all_after(edits, &blinds, news);
        later.iter().for_each(|at| self.touch(edits, *at, news));
        later.sort_unstable_by_key(|at| edits.face(*at).dot);
        self.settle_in_order(edits, &later);
        self.sum_up(edits);
        later.retain(|at| self.notes[*at].rest.is_some());
        later
    }

    /// For the decreases that know an increase without its dot. Those of its writer may know nobody else's edits.
    fn debt_at_most(&self, edits: Edits, at: usize) -> i128 {
        if self.notes[at].lane.is_some() {
            let debt = |it| {
                self.decreases.total_below(it, Column::Most) - self.increases.total_below(it, Column::Most)
            };
            return edits.face(at).name.numbered.map_or(0, debt);
        }
        let past = edits.past(at);
        self.decreases.total_in(&past, Column::Most)
            + self.total_of_odd(self.forgiven_odd(edits, at), Column::Most)
            - self.increased_in(edits, at, &past)
    }

    fn touch(&mut self, edits: Edits, at: usize, news: &mut Earliest) {
        edits.scene.faces(&edits.all[at]).for_each(|face| _ = news.include(face));
        let index = if edits.all[at].worth > 0 { &mut self.increases } else { &mut self.decreases };
        self.notes[at].lane.inspect(|lane| index.touch(*lane as usize, edits.face(at)));
    }

    /// These `decreases` and the `news`, with all that came after any by their dots, also by way of others.
    fn all_after(&self, edits: Edits, decreases: &[usize], news: &Earliest) -> Vec<usize> {
        let (indexes, dot) = ([&self.increases, &self.decreases], |at: usize| edits.face(at).dot);
        let odd = || self.odd_decreases.iter().copied().filter(|at| self.notes[*at].rest.is_some());
        let mut first = Earliest::default();
        news.dots().chain(decreases.iter().map(|at| dot(*at))).for_each(|dot| _ = first.include_dot(dot));
        loop {
            let filed = indexes.iter().flat_map(|index| index.first_to_see(&first));
            let next = filed.chain(odd().filter(|at| first.may_be_known_to(edits.scene.cx, edits.face(*at))));
            if !Vec::from_iter(next)
                .into_iter()
                .fold(false, |is_lower, at| first.include_dot(dot(at)) | is_lower)
            {
                break;
            }
        }
        let filed = first.dots().flat_map(|dot| indexes.into_iter().flat_map(move |it| it.edits_from(dot)));
        filed.chain(odd().filter(|at| first.may_include(dot(*at)))).collect()
    }

    /// Takes each origin's edits in order, and each only once those that it saw are done. `later` is sorted by dots.
    fn settle_in_order(&mut self, edits: Edits, later: &[usize]) {
        let dot = |at: usize| edits.face(at).dot;
        let mut queues = Vec::from_iter(later.chunk_by(|a, b| dot(*a).origin == dot(*b).origin));
        let (mut turn, mut waiting) = (0, 0);
        while !queues.is_empty() {
            turn %= queues.len();
            let (at, past) = (queues[turn][0], edits.past(queues[turn][0]));
            let is_awaited = |next: Dot| past.dots.has(next);
            if queues.iter().any(|queue| is_awaited(dot(queue[0]))) {
                if waiting < queues.len() {
                    (turn, waiting) = (turn + 1, waiting + 1);
                    continue;
                }
                self.has_cycle = true;
            }
            self.settle_one(edits, at, past);
            (queues[turn], waiting) = (&queues[turn][1..], 0);
            if queues[turn].is_empty() {
                queues.remove(turn);
            }
        }
    }

    fn settle_one(&mut self, edits: Edits, at: usize, past: Past) {
        let is_increase = edits.all[at].worth > 0;
        if is_increase || self.notes[at].rest.is_some() {
            let earlier = self.earlier(edits, at, past);
            earlier.settled_below.inspect(|it| self.decreases.sum_up_writer(*it, &self.figures));
            let decreased = self.decreased_in(&earlier, &earlier.past, earlier.odd);
            let plain = self.increased_in(edits, at, &earlier.past) - decreased;
            if is_increase {
                self.figures[at].debts[Column::Taken as usize] = clamp(-plain);
            } else {
                let [added, gone] = self.known_by_other_copies(edits, at);
                let taken = self.taken_by(edits, at, &earlier, plain + added - gone, decreased);
                self.plain += i128::from(self.figures[at].amounts[Column::Taken as usize] - taken);
                self.figures[at].amounts[Column::Taken as usize] = taken;
            }
        }
        let index = if is_increase { &mut self.increases } else { &mut self.decreases };
        self.notes[at].lane.inspect(|lane| index.sum_up_lane(*lane as usize, edits.face(at), &self.figures));
    }

    fn earlier(&self, edits: Edits, at: usize, past: Past) -> Earlier {
        let odd = self.forgiven_odd(edits, at);
        let all_odd = self.odd_decreases.iter().take(u128::BITS as usize).enumerate();
        let settled_odd =
            all_odd.fold(0, |bits, (bit, at)| bits | u128::from(past.dots.has(edits.face(*at).dot)) << bit);
        Earlier { settled_below: self.decreases.covered_below(&past), past, odd, settled_odd }
    }

    /// What some of the `earlier` decreases take: the filed ones in a past, and the `odd` ones.
    fn decreased_in(&self, earlier: &Earlier, past: &Past, odd: u128) -> i128 {
        let unsettled =
            past.numbered.zip(earlier.settled_below).filter(|(end, first)| first.number < end.number);
        let settled = Past { dots: past.dots.clone(), numbered: unsettled.map(|it| it.1).or(past.numbered) };
        let most_below = |it: Numbered| self.decreases.total_below(it, Column::Most);
        self.decreases.total_in(&settled, Column::Taken)
            + unsettled.map_or(0, |(end, first)| most_below(end) - most_below(first))
            + self.total_of_odd(odd & earlier.settled_odd, Column::Taken)
            + self.total_of_odd(odd & !earlier.settled_odd, Column::Most)
    }

    fn odd_increases_known(&self, edits: Edits, by: usize) -> impl Iterator<Item = usize> {
        let others = self.odd_increases.iter().map(|odd| odd.at);
        let others = others.filter(move |at| *at != by && !edits.is_set(*at) && knows(edits, by, *at));
        others.chain(self.largest_set_known(edits, by))
    }

    /// The total of the increases that an edit knows.
    fn increased_in(&self, edits: Edits, at: usize, past: &Past) -> i128 {
        let odd = self.odd_increases_known(edits, at).map(|other| i128::from(edits.all[other].worth));
        self.increases.total_in(past, Column::Most) + odd.sum::<i128>()
    }

    /// The filed increases and decreases that a blind decrease knows, though not by the copies that count.
    fn known_by_other_copies(&self, edits: Edits, at: usize) -> [i128; 2] {
        let of = |increases: bool| {
            let filed = self.filed_with_twins.iter().filter(|at| (edits.face(**at).amount > 0) == increases);
            let most = |at: usize| match self.notes[at].rest {
                Some(_) => edits.face(at).asked(),
                None => edits.all[at].worth.saturating_abs(),
            };
            OtherCopies::of(edits, filed.map(|at| (*at, most(*at))))
        };
        let copies = self.other_copies.get_or_init(|| [true, false].map(of));
        copies.each_ref().map(|it| it.known_to(edits.scene.cx, edits.face(at)))
    }

    /// A blind decrease takes at most the increases that it saw. Only without `only_seen` can it also be overdrawn.
    fn most_taken_by(&self, edits: Edits, at: usize) -> i64 {
        let row = edits.face(at);
        let others = self.odd_increases.iter().map(|odd| odd.at).filter(|at| !self.folds.contains(at));
        let odd = others.chain(self.folds.iter().copied()).map(|at| &edits.all[at]);
        let mut known = self.increases.total_in(&edits.past(at), Column::Most);
        if known < row.asked().into() {
            known += self.known_by_other_copies(edits, at)[0];
            known += i128::from(edits.scene.increases_known(row, odd, row.asked()));
        }
        clamp(known).min(row.asked()).max(self.least_taken_by(edits, at))
    }

    fn least_taken_by(&self, edits: Edits, at: usize) -> i64 {
        self.notes[at].rest.filter(|_| !edits.face(at).only_seen).unwrap_or(0)
    }

    /// `plain` is the plain sum of what it saw, of which the decreases took `decreased`.
    fn taken_by(&self, edits: Edits, at: usize, earlier: &Earlier, plain: i128, decreased: i128) -> i64 {
        let (least, most) = (self.least_taken_by(edits, at), self.figures[at].amounts[Column::Most as usize]);
        let mut found = plain.max(least.into());
        if found < most.into() {
            let within = Within {
                decrease: at,
                past: &earlier.past,
                increases: self.increases.surely_in(&earlier.past),
            };
            let mut offers = self.likely_offers(edits, &within).into_iter();
            while let Some(offer) = offers.next().filter(|_| found < most.into()) {
                found = found.max(self.offer_within(edits, offer, earlier, &within) - decreased);
            }
        }
        clamp(found).min(most)
    }

    /// Where each edit came after the last, the best offer is that of the increase with the largest debt.
    fn likely_offers(&self, edits: Edits, within: &Within) -> SmallVec<[usize; 16]> {
        let by_debt = |offers: &mut dyn Iterator<Item = usize>, column: Column| {
            let debt = |at: usize| self.figures[at].debts[column as usize];
            let mut offers: SmallVec<[usize; 16]> =
                offers.filter(|at| debt(*at) > 0 && knows(edits, within.decrease, *at)).collect();
            offers.sort_unstable_by_key(|at| Reverse((debt(*at), edits.rank(*at))));
            offers.dedup();
            offers
        };
        let mut offers = by_debt(&mut self.increases.last_and_deepest(&within.past.dots), Column::Taken);
        if let Some(others) = offers.get_mut(OFFERS_TRIED..) {
            others.sort_unstable_by_key(|at| Reverse(edits.rank(*at)));
        }
        offers.truncate(2 * OFFERS_TRIED);
        let own = within.past.numbered.into_iter().flat_map(|it| self.increases.last_and_deepest_below(it));
        let mut odd =
            self.odd_increases_known(edits, within.decrease).filter(|at| self.makes_offer(edits, *at));
        for at in own.chain(by_debt(&mut odd, Column::Most).into_iter().take(2)) {
            if !offers.contains(&at) {
                offers.push(at);
            }
        }
        offers
    }

    /// What an offer counts and forgives among the edits that a blind decrease knows.
    fn offer_within(&self, edits: Edits, at: usize, earlier: &Earlier, within: &Within) -> i128 {
        let (past, odd) = (self.past_of_increase(edits, at), self.forgiven_odd(edits, at));
        let common = match same_writer(within.past, &past) {
            Some(_) => Past { dots: past.dots.meet(&within.past.dots), numbered: past.numbered },
            None => {
                let [own, theirs] = [&past, within.past].map(|past| self.decreases.surely_in(past));
                Past { dots: own.meet(&theirs), numbered: None }
            }
        };
        self.decreased_in(earlier, &common, odd & earlier.odd)
            + self.counted_for(edits, at, &past, odd, Some(within))
    }
}
