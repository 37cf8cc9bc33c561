//! What a blind decrease takes in a long item: at most the quantity that it found, as in [any other](super::super::blind).
//!
//! That depends on what earlier blind decreases took. Writers' numbers and twins can put those in a cycle, but dots
//! cannot, since a token names only edits that exist. So decreases are settled in the order of the dots that they saw.
//! One that is known without its dot is supposed to take the most that it could.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use foldhash::HashSet;

use super::super::forget::Earliest;
use super::super::row::Row;
use super::index::Past;
use super::offer::{Within, knows, same_writer};
use super::run::Column;
use super::{Edits, LongSum};
use crate::wire::clamp;
use crate::{Numbered, Seen};

/// A blind decrease tries the offers of so many of the lanes' increases at most.
const MAX_OFFERS_TRIED: usize = 32;
/// Where it has no hope of a better one, it tries fewer if little is at stake.
const TRIES_FOR_EACH_UNIT: usize = 8;
/// The likely offers may miss the best. So the k-th blind decrease of an origin also looks at this many increases,
/// divided by k. That is under 40,000 for all of them together.
/// Another number would change quantities, and so the outcomes that a node replays after an upgrade.
pub(super) const THOROUGH_LOOKS: u32 = 4096;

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
        is_first: bool,
    ) -> Vec<usize> {
        let mut blinds = self.affected(edits, false, decreases, news);
        blinds.retain(|at| self.notes.at(*at).rest.is_some());
        for at in blinds.iter().copied() {
            let most = self.most_taken_by(edits, at);
            if self.figures.update(at, |it| std::mem::replace(&mut it.amounts[Column::Most as usize], most))
                != most
            {
                self.touch(edits, at, news);
            }
        }
        self.sum_up(edits);

        let increases = self.affected(edits, true, increases, news);
        for at in increases.iter().copied() {
            let debt = clamp(self.debt_at_most(edits, at));
            self.figures.update(at, |it| it.debts[Column::Most as usize] = debt);
        }
        increases.into_iter().for_each(|at| self.touch(edits, at, news));
        self.sum_up(edits);

        blinds.extend(self.affected(edits, false, &[], news));
        let mut later = self.all_after(edits, &blinds, news);
        if is_first {
            self.twinned_decreases.forget_totals();
        } else if later.iter().any(|at| self.is_twinned(*at) && self.needs_settling(edits, *at)) {
            self.is_stale = true;
            return Vec::new();
        }
        later.iter().for_each(|at| self.touch(edits, *at, news));
        self.settle_in_order(edits, &later);
        self.sum_up(edits);
        if is_first {
            self.twinned_decreases.sum_up_anew(&self.figures);
        }
        later.retain(|at| self.notes.at(*at).rest.is_some());
        later
    }

    /// For the decreases that know an increase without its dot. Those of its writer may know nobody else's edits.
    fn debt_at_most(&self, edits: Edits, at: usize) -> i128 {
        if self.notes.at(at).lane.is_some() {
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
        self.notes.at(at).lane.inspect(|lane| index.touch(*lane as usize, edits.face(at)));
    }

    /// These `decreases` and the `news`, with all that came after any by their dots, also by way of others.
    fn all_after(&self, edits: Edits, decreases: &[usize], news: &Earliest) -> Vec<usize> {
        let (indexes, dot) = ([&self.increases, &self.decreases], |at: usize| edits.face(at).dot);
        let odd = || self.odd_decreases.iter().copied().filter(|at| self.notes.at(*at).rest.is_some());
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

    fn needs_settling(&self, edits: Edits, at: usize) -> bool {
        edits.all[at].worth > 0 || self.notes.at(at).rest.is_some()
    }

    fn is_twinned(&self, at: usize) -> bool {
        self.twinned_increases.has(at) || self.twinned_decreases.has(at)
    }

    /// The copies by which an edit can be known. The first is the one that counts.
    fn copies<'a>(&self, edits: Edits<'a>, at: usize) -> impl Iterator<Item = &'a Row> + use<'a> {
        edits.scene.faces(&edits.all[at]).take(if self.is_twinned(at) { usize::MAX } else { 1 })
    }

    /// What all its copies saw. One copy may have seen an edit that saw another, and that would be a cycle.
    fn common_past(&self, edits: Edits, at: usize) -> Past {
        let others = self.copies(edits, at).skip(1).map(|copy| Past::of(edits.scene.cx, copy));
        others.fold(edits.past(at), |past, other| Past { dots: past.dots.meet(&other.dots), ..past })
    }

    /// Takes each origin's rows in order, and each only once those that its edit saw are done.
    fn settle_in_order(&mut self, edits: Edits, later: &[usize]) {
        let copies = later.iter().flat_map(|at| self.copies(edits, *at).map(|copy| (copy.dot, *at)));
        let (mut copies, mut settled) = (Vec::from_iter(copies), HashSet::default());
        copies.sort_unstable();
        let mut queues = Vec::from_iter(copies.chunk_by(|a, b| a.0.origin == b.0.origin));
        let (mut turn, mut waiting) = (0, 0);
        while !queues.is_empty() {
            turn %= queues.len();
            let (copy, at) = queues[turn][0];
            let past = self.common_past(edits, at);
            if queues.iter().any(|queue| past.dots.has(queue[0].0)) {
                if waiting < queues.len() {
                    (turn, waiting) = (turn + 1, waiting + 1);
                    continue;
                }
                self.is_stale = true;
            }
            if !self.is_twinned(at) || settled.insert(at) {
                self.settle_one(edits, at, past);
            }
            self.twinned_decreases.sum_up_through(edits, at, copy, &self.figures);
            let index = if edits.all[at].worth > 0 { &mut self.increases } else { &mut self.decreases };
            let lane = self.notes.at(at).lane.filter(|_| copy == edits.face(at).dot);
            lane.inspect(|lane| index.sum_up_lane(*lane as usize, edits.face(at), &self.figures));
            (queues[turn], waiting) = (&queues[turn][1..], 0);
            if queues[turn].is_empty() {
                queues.remove(turn);
            }
        }
    }

    fn settle_one(&mut self, edits: Edits, at: usize, past: Past) {
        let is_increase = edits.all[at].worth > 0;
        if self.needs_settling(edits, at) {
            let earlier = self.earlier(edits, at, past);
            earlier.settled_below.inspect(|it| self.decreases.sum_up_writer(*it, &self.figures));
            let decreased = self.decreased_in(&earlier, &earlier.past, earlier.odd);
            let plain = self.increased_in(edits, at, &earlier.past) - decreased;
            if is_increase {
                self.figures.update(at, |it| it.debts[Column::Taken as usize] = clamp(-plain));
            } else {
                let taken = self.taken_by(edits, at, &earlier, plain, decreased);
                self.plain += i128::from(self.figures.at(at).amounts[Column::Taken as usize] - taken);
                self.figures.update(at, |it| it.amounts[Column::Taken as usize] = taken);
            }
        }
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
            + self.twinned_decreases.total_in(past, Column::Taken, &self.figures)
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
        self.filed_increases_in(past) + odd.sum::<i128>()
    }

    fn filed_increases_in(&self, past: &Past) -> i128 {
        self.increases.total_in(past, Column::Most)
            + self.twinned_increases.total_in(past, Column::Most, &self.figures)
    }

    /// A blind decrease takes at most the increases that it saw. Only without `only_seen` can it also be overdrawn.
    fn most_taken_by(&self, edits: Edits, at: usize) -> i64 {
        let row = edits.face(at);
        let others = self.odd_increases.iter().map(|odd| odd.at).filter(|at| !self.folds.contains(at));
        let odd = others.chain(self.folds.iter().copied()).map(|at| &edits.all[at]);
        let mut known = self.filed_increases_in(&edits.past(at));
        if known < row.asked().into() {
            known += i128::from(edits.scene.increases_known(row, odd, row.asked()));
        }
        clamp(known).min(row.asked()).max(self.least_taken_by(edits, at))
    }

    fn least_taken_by(&self, edits: Edits, at: usize) -> i64 {
        self.notes.at(at).rest.filter(|_| !edits.face(at).only_seen).unwrap_or(0)
    }

    /// `plain` is the plain sum of what it saw, of which the decreases took `decreased`.
    fn taken_by(&mut self, edits: Edits, at: usize, earlier: &Earlier, plain: i128, decreased: i128) -> i64 {
        let (least, most) =
            (self.least_taken_by(edits, at), self.figures.at(at).amounts[Column::Most as usize]);
        let mut found = plain.max(least.into());
        if found < most.into() {
            let raised = Past { dots: self.twinned_increases.raised(&earlier.past.dots), ..earlier.past };
            self.increases.sum_up_lanes(&raised.dots, &self.figures);
            let within =
                Within { decrease: at, past: &earlier.past, increases: self.increases.surely_in(&raised) };
            let bonus = |offer| self.offer_within(edits, offer, earlier, &within) - decreased - plain;
            let (least, enough) = (found - plain, i128::from(most) - plain);
            found = plain + self.best_bonus(edits, &within, &raised.dots, least..enough, bonus);
        }
        clamp(found).min(most)
    }

    /// The best `bonus` that it finds among the increases up to `dots`. Only one in the `wanted` range is of interest.
    ///
    /// An offer gains at most its increase's debt, and less by the increases that were concurrent with it. Neighbours in a
    /// lane lose about as much. So it tries the largest debt in each lane, and goes on to either side where most is hoped for.
    fn best_bonus(
        &self,
        edits: Edits,
        within: &Within,
        dots: &Seen,
        wanted: Range<i128>,
        bonus: impl Fn(usize) -> i128,
    ) -> i128 {
        let lanes = Vec::from_iter(self.increases.lanes_through(dots));
        let debt = |at: usize, column: Column| i128::from(self.figures.at(at).debts[column as usize]);
        let deepest = |lane: usize, places: Range<usize>, loss: i128| {
            let place = lanes[lane].0.deepest(places.clone(), &self.figures, Column::Taken)?;
            let at = lanes[lane].0.edit(place);
            Some((debt(at, Column::Taken) - loss, edits.rank(at), lane, place, (places.start, places.end)))
        };
        let mut hopes =
            BinaryHeap::from_iter((0..lanes.len()).filter_map(|it| deepest(it, 0..lanes[it].1, 0)));
        let (mut best, mut tries) = (wanted.start, 0);
        while tries < MAX_OFFERS_TRIED
            && best < wanted.end
            && let Some((hope, _, lane, place, (start, end))) = hopes.pop()
            && (hope > best || ((tries / TRIES_FOR_EACH_UNIT) as i128) < wanted.end - best)
        {
            let at = lanes[lane].0.edit(place);
            if debt(at, Column::Taken) > best {
                let gain = knows(edits, within.decrease, at).then(|| bonus(at));
                (best, tries) = (best.max(gain.unwrap_or(best)), tries + 1);
                let loss = debt(at, Column::Taken) - gain.unwrap_or(hope);
                hopes.extend(
                    [start..place, place + 1..end].into_iter().filter_map(|it| deepest(lane, it, loss)),
                );
            }
        }

        let lanes = Vec::from_iter(lanes.into_iter().filter(|(_, count)| *count > 0));
        let (looks, likely) = (self.notes.at(within.decrease).looks as usize / lanes.len().max(1), best);
        let newest =
            lanes.iter().flat_map(|(run, count)| (0..*count).rev().take(looks).map(|it| run.edit(it)));
        // The debt of an increase with twins is only of what all its copies saw, so its offer may gain more.
        let may_gain = |at: &usize| debt(*at, Column::Taken) > likely || self.is_twinned(*at);
        for at in newest.filter(may_gain).filter(|at| knows(edits, within.decrease, *at)) {
            if best >= wanted.end {
                break;
            }
            best = best.max(bonus(at));
        }

        let own = within.past.numbered.into_iter();
        let own = own.flat_map(|it| self.increases.last_and_deepest_below(it, &self.figures));
        let odd = self.odd_increases_known(edits, within.decrease).filter(|at| self.makes_offer(edits, *at));
        let mut odd = Vec::from_iter(odd);
        odd.sort_unstable_by_key(|at| Reverse((debt(*at, Column::Most), edits.rank(*at))));
        for at in own.chain(odd.into_iter().filter(|at| debt(*at, Column::Most) > 0).take(2)) {
            if best < wanted.end {
                best = best.max(bonus(at));
            }
        }
        best
    }

    /// What an offer counts and forgives among the edits that a blind decrease knows.
    fn offer_within(&self, edits: Edits, at: usize, earlier: &Earlier, within: &Within) -> i128 {
        let (past, odd) = (self.past_of_increase(edits, at), self.forgiven_odd(edits, at));
        let common = match same_writer(within.past, &past) {
            Some(_) => Past { dots: past.dots.meet(&within.past.dots), numbered: past.numbered },
            None => {
                let others = self.twinned_decreases.others();
                let surely_in =
                    |past| others.surely_in(&Past { dots: self.decreases.surely_in(past), ..*past });
                let [own, theirs] = [&past, within.past].map(surely_in);
                Past { dots: own.meet(&theirs), numbered: None }
            }
        };
        self.decreased_in(earlier, &common, odd & earlier.odd)
            + self.counted_for(edits, at, &past, odd, Some(within))
    }
}
