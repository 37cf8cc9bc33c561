//! The quantity that an item's standing edits make.
//!
//! Changes add up. But a sum below zero would swallow the next addition, and an addition that wiped out what
//! it saw would make `5 ‖ (-3, +7)` give 12. So an increase clears nothing, and only offers another way to count:
//! it *forgives* the decreases that it came after, and then only the increases that came after all of those count.
//! The quantity is the plain sum plus the largest gain that any such offer makes, its *bonus*.
//!
//! Taken literally that costs the square of the edits. Here each increase knows the stretch of decreases about which
//! there is any doubt, so an edit costs in proportion to those that were concurrent with it.

use std::cell::Cell;
use std::ops::Range;

use foldhash::HashMap;

use super::order::Order;
use super::row::{Context, Kind, Row, Rows, Share};
use crate::Seen;

/// One edit that no removal has seen.
#[derive(Clone, Debug)]
pub(super) struct Standing {
    /// The copy that counts, as an index into the item's rows.
    pub row: usize,
    pub twins: OtherCopies,
    /// What it now adds. A decrease's is negative, or 0 once all that it decreased is gone.
    pub worth: i64,
    /// It is only this share of the row, which is a fold.
    pub share: Option<u8>,
}

/// Indexes into the item's rows. Nearly every edit has none, and that takes one word.
#[derive(Clone, Debug)]
pub(super) struct OtherCopies(Option<Box<Box<[usize]>>>);

impl std::ops::Deref for OtherCopies {
    type Target = [usize];

    fn deref(&self) -> &[usize] {
        self.0.as_ref().map_or(&[], |copies| copies)
    }
}

impl Standing {
    pub fn new(row: usize, twins: Vec<usize>) -> Self {
        Self {
            row,
            twins: OtherCopies((!twins.is_empty()).then(|| Box::new(twins.into()))),
            worth: 0,
            share: None,
        }
    }

    pub fn copies(&self) -> impl Iterator<Item = usize> + '_ {
        std::iter::once(self.row).chain(self.twins.iter().copied())
    }
}

/// The rows of one item, in their bag.
#[derive(Clone, Copy)]
pub(super) struct Scene<'a> {
    pub rows: &'a dyn Rows,
    pub cx: Context<'a>,
}

impl<'a> Scene<'a> {
    pub fn copies(self, edit: &'a Standing) -> impl Iterator<Item = &'a Row> {
        edit.copies().map(move |at| &self.rows[at])
    }

    fn share(self, edit: &Standing) -> Option<&'a Share> {
        edit.share.map(|at| &self.rows[edit.row].shares()[usize::from(at)])
    }

    /// The row that says what the edit saw.
    pub fn face(self, edit: &Standing) -> &'a Row {
        self.share(edit).map_or(&self.rows[edit.row], |share| &share.face)
    }

    /// To know any of these is to know the edit.
    pub fn faces(self, edit: &'a Standing) -> impl Iterator<Item = &'a Row> {
        self.share(edit).map(|share| &share.face).into_iter().chain(self.copies(edit))
    }

    pub fn knows(self, row: &Row, edit: &Standing) -> bool {
        self.faces(edit).any(|face| self.cx.knows(row, face))
    }

    /// The sum of the increases among `edits` that a row knows, up to `most`.
    pub fn increases_known<'b>(self, row: &Row, edits: impl Iterator<Item = &'b Standing>, most: i64) -> i64 {
        let mut sum: i64 = 0;
        for edit in edits.filter(|edit| edit.share.is_none()) {
            // Of a sum it may know only the echo of one edit.
            let known = edit.copies().find_map(|at| self.cx.increases_known(row, &self.rows[at]));
            sum = sum.saturating_add(known.unwrap_or(0).max(0));
            if sum >= most {
                break;
            }
        }
        sum.min(most)
    }

    /// Whether the edit is a part of the quantity that a decrease found.
    pub fn is_found_by(self, edit: &Standing, decrease: &Standing) -> bool {
        match edit.worth {
            ..0 => self.is_after(decrease, edit),
            0 => false,
            1.. => self.knows(&self.rows[decrease.row], edit),
        }
    }

    /// Through their copies, two edits may each have seen the other. A late repeat must not undo their order, so the one
    /// came after whose every copy saw the other. If that holds for both or for neither, neither came after.
    pub fn is_after(self, edit: &Standing, other: &Standing) -> bool {
        match self.share(edit).zip(other.share) {
            Some((share, other)) => share.forgives >> other & 1 == 1,
            None => {
                let was_later = || self.always_knows(edit, other) && !self.always_knows(other, edit);
                self.knows(self.face(edit), other) && (!self.knows(self.face(other), edit) || was_later())
            }
        }
    }

    /// Whether each copy of the edit knows the other. Those of a fold are only echoes.
    fn always_knows(self, edit: &Standing, other: &Standing) -> bool {
        let twins = if self.rows[edit.row].kind == Kind::Fold { &[][..] } else { &edit.twins };
        self.knows(self.face(edit), other) && twins.iter().all(|at| self.knows(&self.rows[*at], other))
    }
}

/// All that some rows know, taken together. It may say too much.
#[derive(Clone, Debug, Default)]
pub(super) struct Knowledge {
    saw: Seen,
    numbers: HashMap<u64, u64>,
}

impl Knowledge {
    pub fn include(&mut self, cx: Context, row: &Row) {
        cx.saw(row).for_each(|dot| _ = self.saw.add(dot));
        if let Some(it) = row.name.numbered {
            let highest = self.numbers.entry(it.writer).or_default();
            *highest = it.number.max(*highest);
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Sum {
    plain: i128,
    /// Every offer is taken to forgive this much more.
    handicap: i128,
    /// Each with the total of those up to it.
    decreases: Vec<(Standing, i128)>,
    /// Of the decreases.
    order: Order,
    increases: Vec<Increase>,
    known_to_increases: Knowledge,
    /// The increases whose bonus is above zero. Further edits can only lower a bonus.
    offers: Vec<Offer>,
    /// How many pairs of edits it has compared.
    pairs: Cell<usize>,
}

#[derive(Clone, Debug)]
pub(super) struct Increase {
    edit: Standing,
    /// It came after every decrease before `from`, and after none from `until` on. Both are tight.
    from: usize,
    until: usize,
    /// A bit for each decrease that it came after, from the word that has `from` on.
    after: Vec<u64>,
    /// The largest `until`, and the total, of the increases up to it.
    reach: usize,
    total: i128,
}

impl Increase {
    /// A bit for each of 64 decreases, if it came after that one.
    fn word(&self, word: usize) -> u64 {
        match word.checked_sub(self.from / 64) {
            None => u64::MAX,
            Some(0) if self.after.is_empty() => (1 << (self.from % 64)) - 1,
            Some(at) => self.after.get(at).copied().unwrap_or(0),
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Offer {
    increase: usize,
    bonus: i128,
    /// Of the offers up to it.
    best: i128,
}

/// What it takes to [`pop`](Sum::pop) an edit: the offers from some place on, as they were before it.
#[derive(Default)]
pub(super) struct Undo {
    from: usize,
    offers: Vec<Offer>,
}

impl Sum {
    /// It is fastest if the edits come roughly in the order in which they were made.
    pub fn of<'a>(scene: Scene, edits: impl Iterator<Item = &'a Standing> + Clone) -> Self {
        Self::default().with(scene, edits, usize::MAX)
    }

    pub fn pairs(&self) -> usize {
        self.pairs.get()
    }

    fn charge(&self, pairs: usize) {
        self.pairs.set(self.pairs.get().saturating_add(pairs));
    }

    fn with<'a>(
        mut self,
        scene: Scene,
        edits: impl Iterator<Item = &'a Standing> + Clone,
        max_pairs: usize,
    ) -> Self {
        let is_set = |edit: &&Standing| scene.rows[edit.row].kind == Kind::Set;
        let largest_set =
            edits.clone().filter(is_set).max_by_key(|edit| (edit.worth, scene.rows[edit.row].dot));
        let counted =
            edits.filter(|edit| !is_set(edit) || largest_set.is_some_and(|set| set.row == edit.row));
        for edit in counted.clone().filter(|edit| edit.worth < 0).chain(counted.filter(|edit| edit.worth > 0))
        {
            self.push(scene, edit);
            if self.pairs() > max_pairs {
                break;
            }
        }
        self
    }

    /// Below zero if decreases outweigh what they decreased.
    pub fn value(&self) -> i128 {
        self.plain + self.best_bonus()
    }

    pub fn best_bonus(&self) -> i128 {
        self.offers.last().map_or(0, |offer| offer.best)
    }

    /// Lowers the offers for which an increase outside the sum does not count. No decrease may be pushed afterwards.
    pub fn lower_offers_by(&mut self, scene: Scene, increase: &Standing) {
        if !self.offers.is_empty() {
            self.lower_offers(&self.locate(scene, increase));
        }
    }

    /// The increases that count in the plain sum.
    pub fn increases(&self) -> impl Iterator<Item = &Standing> {
        self.increases.iter().map(|increase| &increase.edit)
    }

    /// A set may be pushed only if it is the largest.
    pub fn push(&mut self, scene: Scene, edit: &Standing) -> Undo {
        self.plain += i128::from(edit.worth);
        match edit.worth {
            _ if scene.rows[edit.row].kind == Kind::Count => {}
            ..0 => self.push_decrease(scene, edit),
            0 => {}
            1.. => return self.push_increase(scene, edit),
        }
        Undo::default()
    }

    /// Takes back the last increase or decrease that was pushed.
    pub fn pop(&mut self, scene: Scene, edit: &Standing, undo: Undo) {
        self.plain -= i128::from(edit.worth);
        if edit.worth < 0 {
            self.decreases.pop();
            self.order.pop(scene, edit);
        } else {
            self.increases.pop();
            self.offers.splice(undo.from.., undo.offers);
        }
    }

    fn push_decrease(&mut self, scene: Scene, edit: &Standing) {
        let at = self.decreases.len();
        self.order.push(scene, edit);
        self.decreases.push((edit.clone(), self.decreased_before(at) - i128::from(edit.worth)));
    }

    /// What the edit would be as the next increase.
    pub fn locate(&self, scene: Scene, edit: &Standing) -> Increase {
        let (from, until) = self.stretch(scene, edit);
        let (reach, total) = self.increases.last().map_or((0, 0), |last| (last.reach, last.total));
        let (reach, total) = (reach.max(until), total + i128::from(edit.worth));
        let is_after = |at: usize| at < from || at < until && scene.is_after(edit, &self.decreases[at].0);
        let word =
            |word: usize| (0..64).fold(0, |bits, bit| bits | u64::from(is_after(word * 64 + bit)) << bit);
        let after =
            if from < until { (from / 64..until.div_ceil(64)).map(word).collect() } else { Vec::new() };
        Increase { edit: edit.clone(), from, until, after, reach, total }
    }

    fn push_increase(&mut self, scene: Scene, edit: &Standing) -> Undo {
        let new = self.locate(scene, edit);
        let undo = self.lower_offers(&new);
        if scene.share(edit).is_none_or(|share| share.makes_offer)
            && let Some(bonus) = self.bonus(&new)
        {
            let best = self.offers.last().map_or(bonus, |last| last.best.max(bonus));
            self.offers.push(Offer { increase: self.increases.len(), bonus, best });
        }
        self.known_to_increases.include(scene.cx, scene.face(edit));
        self.increases.push(new);
        undo
    }

    fn decreased_before(&self, at: usize) -> i128 {
        at.checked_sub(1).map_or(self.handicap, |last| self.decreases[last].1)
    }

    /// An increase's `from` and `until`.
    fn stretch(&self, scene: Scene, edit: &Standing) -> (usize, usize) {
        if self.decreases.is_empty() || scene.face(edit).kind == Kind::Fold {
            return (0, 0);
        }
        let Range { start: from, end: until } = self.order.in_doubt(scene, edit);
        self.charge(until - from);
        let is_after = |at: usize| scene.is_after(edit, &self.decreases[at].0);
        let from = (from..until).find(|at| !is_after(*at)).unwrap_or(until);
        (from, (from..until).rfind(|at| is_after(*at)).map_or(from, |last| last + 1))
    }

    /// Whether `other` came after every decrease that `increase` came after.
    pub fn counts_for(&self, increase: &Increase, other: &Increase) -> bool {
        self.charge(1);
        let is_no_obstacle = |word: usize| {
            self.charge(1);
            increase.word(word) & !other.word(word) == 0
        };
        increase.until <= other.from
            || increase.until <= other.until
                && increase.from <= other.from
                && (other.from / 64..increase.until.div_ceil(64)).rev().all(is_no_obstacle)
    }

    fn lower_offers(&mut self, new: &Increase) -> Undo {
        let untouched = self.offers.partition_point(|offer| self.increases[offer.increase].reach <= new.from);
        let undo = Undo { from: untouched, offers: self.offers.split_off(untouched) };
        for &Offer { increase, mut bonus, .. } in &undo.offers {
            if !self.counts_for(&self.increases[increase], new) {
                bonus -= i128::from(new.edit.worth);
            }
            if bonus > 0 {
                let best = self.offers.last().map_or(bonus, |last| last.best.max(bonus));
                self.offers.push(Offer { increase, bonus, best });
            }
        }
        undo
    }

    /// What it forgives, less the increases that then do not count, if that is above zero and a new offer.
    fn bonus(&self, new: &Increase) -> Option<i128> {
        let too_early = self.increases.partition_point(|other| other.reach < new.until);
        let lost = too_early.checked_sub(1).map_or(0, |last| self.increases[last].total);
        let mut bonus = self.decreased_before(new.until) - lost;
        let forgives_the_same = |offer: &Offer| {
            let other = &self.increases[offer.increase];
            self.counts_for(new, other) && self.counts_for(other, new)
        };
        if bonus <= 0 || self.offers.last().is_some_and(forgives_the_same) {
            return None;
        }
        let unforgiven = (new.from..new.until).filter(|at| new.word(at / 64) >> (at % 64) & 1 == 0);
        let unforgiven = unforgiven.map(|at| -i128::from(self.decreases[at].0.worth));
        let uncounted = self.increases[too_early..].iter().filter(|other| !self.counts_for(new, other));
        for loss in unforgiven.chain(uncounted.map(|other| i128::from(other.edit.worth))) {
            bonus = Some(bonus - loss).filter(|bonus| *bonus > 0)?;
        }
        Some(bonus)
    }
}
