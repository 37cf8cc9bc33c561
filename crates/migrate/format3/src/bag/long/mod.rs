//! The quantity of a *long* item: one with more than [`LONG`] standing edits, or with a cycle among many blind
//! decreases.
//!
//! A merge cannot refuse, and the rules of [`sum`](super::sum) and [`blind`](super::blind) cost up to the fourth power of
//! an item's edits. So a long item follows the same rules only as far as prefix sums can, at a cost that is near linear
//! whatever the edits are. Its earliest edits, the [`head`], keep to the exact rules. For the others it departs from them
//! in two ways, which matter only near zero. The first can make it show less, and the second more:
//!
//! - An offer counts the later increases of its own writer, and of each [lane](index) those from where on all came after
//!   its decreases. That is every one that should count, unless over three sessions at once are ahead of one replica.
//! - A [`blind`] decrease tries only the likely and the newest offers that it saw, and does not yield to later ones.
//!
//! The result must be a function of the standing edits alone, whatever the order or the batches in which they came.
//! Every figure of an edit therefore depends only on the edits that it knows, and is worked out again when one arrives.
//! An edit that changes the head, or has [`twins`], has all counted anew.

mod blind;
mod head;
mod index;
mod offer;
mod run;
mod twins;

use std::collections::BTreeSet;

use head::Head;
pub(super) use index::Totals;
use index::{Index, Past, stop_before};
use run::{AllFigures, Column, Figures};
use twins::Twins;

use super::blind::Taking;
use super::compact::{Compact, Record};
use super::forget::Earliest;
use super::row::{Kind, Row};
use super::sum::{Scene, Standing};
use crate::{Origin, Seen};

/// Every replica must have the same value, since quantities can depend on it.
pub(super) const LONG: usize = 256;
/// Of concurrent sets, a blind decrease finds only the largest so many.
const MAX_SETS: usize = 8;

#[derive(Clone, Debug, Default)]
pub(super) struct LongSum {
    head: Head,
    increases: Index,
    decreases: Index,
    /// Folds, their shares, and sets. To know one is not just to have seen one dot.
    odd_increases: Vec<OddIncrease>,
    odd_decreases: Vec<usize>,
    twinned_increases: Twins,
    twinned_decreases: Twins,
    /// The fold's own row, if its increases are not counted by it.
    folds: Vec<usize>,
    /// Of the sets, only this one counts.
    largest_set: Option<usize>,
    /// Both have an entry for each standing edit.
    notes: Compact<Note, 5>,
    figures: AllFigures,
    /// Whether what some decrease takes is worked out here.
    has_blinds: bool,
    /// How many such decreases each origin has.
    blinds_of: foldhash::HashMap<Origin, u32>,
    /// It can only be counted all at once: some edits saw each other's dots, so that what they take depends on where
    /// the cycle is broken, or one with twins would have to be settled again.
    is_stale: bool,
    increased: i128,
    plain: i128,
    /// The increases whose bonus may be above zero, each under an upper bound. The highest bound is exact.
    offers: BTreeSet<(i64, usize)>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Note {
    lane: Option<u32>,
    /// Of a blind decrease that is settled here: what it asked for, less what it has shrunk by.
    rest: Option<i64>,
    /// How many increases such a decrease looks at, beyond those with the likely offers.
    looks: u16,
    /// Its bound among the offers.
    bonus: i64,
}

impl Record<5> for Note {
    #[inline(always)]
    fn to_fields(self) -> [i64; 5] {
        [
            self.lane.map_or(-1, i64::from),
            self.rest.is_some().into(),
            self.rest.unwrap_or(0),
            self.looks.into(),
            self.bonus,
        ]
    }

    #[inline(always)]
    fn from_fields([lane, has_rest, rest, looks, bonus]: [i64; 5]) -> Self {
        Self { lane: lane.try_into().ok(), rest: (has_rest != 0).then_some(rest), looks: looks as u16, bonus }
    }
}

#[derive(Clone, Debug)]
struct OddIncrease {
    at: usize,
    /// It came after the filed decreases up to here, and after the odd ones that have a bit.
    sure: Seen,
    forgives: u128,
}

/// The standing edits, which all else refers to by their places.
#[derive(Clone, Copy)]
struct Edits<'a> {
    scene: Scene<'a>,
    all: &'a [Standing],
}

impl<'a> Edits<'a> {
    fn face(self, at: usize) -> &'a Row {
        self.scene.face(&self.all[at])
    }

    fn past(self, at: usize) -> Past {
        Past::of(self.scene.cx, self.face(at))
    }

    fn is_after(self, at: usize, other: usize) -> bool {
        self.scene.is_after(&self.all[at], &self.all[other])
    }

    fn is_set(self, at: usize) -> bool {
        self.face(at).kind == Kind::Set
    }

    /// The same at every replica, as a place is not.
    fn rank(self, at: usize) -> impl Ord + use<> {
        (self.scene.rows[self.all[at].row].place(), self.all[at].share)
    }
}

impl LongSum {
    /// Each blind decrease comes with what it asked for, less what it has shrunk by. It leaves with what it takes.
    pub fn settling(scene: Scene, standing: &mut [Standing], takings: &[Taking]) -> Self {
        Self::counted(scene, standing, Some(takings))
    }

    fn counted(scene: Scene, standing: &mut [Standing], takings: Option<&[Taking]>) -> Self {
        let mut sum = Self { head: Head::of(scene, standing, takings), ..Self::default() };
        let edits = Edits { scene, all: standing };
        let new = sum.note(edits, takings.is_some());
        let filed =
            |of_increases| new.iter().copied().filter(move |at| (edits.all[*at].worth > 0) == of_increases);
        sum.twinned_increases = Twins::of(edits, filed(true), &sum.figures);
        sum.twinned_decreases =
            Twins::of(edits, filed(false).chain(sum.odd_decreases.iter().copied()), &sum.figures);
        sum.head.make_offers(edits, sum.largest_set);
        sum.count(edits, &new, true).into_iter().for_each(|at| sum.write(standing, at));
        sum
    }

    /// Below zero if decreases outweigh what they decreased.
    pub fn value(&self) -> i128 {
        self.plain + self.bonus_beyond_head().max(self.head.bonus())
    }

    /// Roughly, as measured.
    pub fn heap_bytes(&self) -> usize {
        const HEAD_BYTES: usize = 40 << 10;
        const EDIT_BYTES: usize = 6;
        const OFFER_BYTES: usize = 28;
        let filed = self.increases.heap_bytes() + self.decreases.heap_bytes();
        HEAD_BYTES + filed + self.notes.len() * EDIT_BYTES + self.offers.len() * OFFER_BYTES
    }

    fn bonus_beyond_head(&self) -> i128 {
        self.offers.last().map_or(0, |(bonus, _)| (*bonus).into())
    }

    /// Whether the edit is an increase that counts in the plain sum.
    pub fn counts(&self, scene: Scene, standing: &[Standing], at: usize) -> bool {
        let kind = scene.rows[standing[at].row].kind;
        standing[at].worth > 0 && kind != Kind::Count && (kind != Kind::Set || self.largest_set == Some(at))
    }

    fn index(&self, of_increases: bool) -> &Index {
        if of_increases { &self.increases } else { &self.decreases }
    }

    fn write(&self, standing: &mut [Standing], at: usize) {
        standing[at].worth = -self.figures.at(at).amounts[Column::Taken as usize];
    }

    /// Gives each new edit its note and its figures, and returns those to be filed, in the order of their dots.
    fn note(&mut self, edits: Edits, settles: bool) -> Vec<usize> {
        let (mut filed, mut sets) = (Vec::new(), Vec::new());
        for (at, edit) in edits.all.iter().enumerate().skip(self.notes.len()) {
            let (row, amount) = (&edits.scene.rows[edit.row], edit.worth.saturating_abs());
            let is_open = settles
                && row.blind().is_some()
                && (row.only_seen || amount < row.asked())
                && !self.head.has(at);
            self.has_blinds |= is_open;
            self.notes.push(Note { rest: is_open.then_some(amount), ..Note::default() });
            self.figures.push(Figures { amounts: [amount; 2], debts: [0; 2] });
            match row.kind {
                Kind::Set => sets.push(at),
                Kind::Count => self.plain += i128::from(edit.worth),
                Kind::Fold => {
                    self.folds.extend(edit.share.is_none().then_some(at));
                    self.add_odd(edits, at);
                }
                _ if amount == 0 && !is_open => {}
                _ => filed.push(at),
            }
        }
        sets.sort_unstable_by_key(|at| std::cmp::Reverse((edits.all[*at].worth, edits.face(*at).dot)));
        self.largest_set = self.largest_set.or(sets.first().copied());
        sets.into_iter().take(MAX_SETS).for_each(|at| self.add_odd(edits, at));
        filed.sort_unstable_by_key(|at| edits.face(*at).dot);
        filed
    }

    fn add_odd(&mut self, edits: Edits, at: usize) {
        let worth = edits.all[at].worth;
        if worth > 0 {
            self.odd_increases.push(OddIncrease { at, sure: Seen::NONE, forgives: 0 });
        } else if worth < 0 || self.notes.at(at).rest.is_some() {
            self.odd_decreases.push(at);
        }
        if !edits.is_set(at) || self.largest_set == Some(at) {
            self.add_to_plain(worth);
        }
    }

    fn add_to_plain(&mut self, worth: i64) {
        self.plain += i128::from(worth);
        self.increased += i128::from(worth.max(0));
    }

    /// Files the new edits, and works out again all that depends on them. Returns the decreases that it has settled.
    fn count(&mut self, edits: Edits, new: &[usize], is_first: bool) -> Vec<usize> {
        let (mut increases, mut decreases): (Vec<_>, Vec<_>) =
            new.iter().partition(|at| edits.all[**at].worth > 0);
        let mut news = Earliest::default();
        decreases.iter().chain(&increases).for_each(|at| self.file(edits, *at, &mut news));
        self.sum_up(edits);
        if is_first {
            increases.extend(self.odd_increases.iter().map(|odd| odd.at));
            decreases.extend(&self.odd_decreases);
        }
        for at in increases.iter().filter(|at| !edits.is_set(**at) || self.largest_set == Some(**at)) {
            self.head.lower_offers(edits, *at);
        }
        for odd in 0..self.odd_increases.len() {
            let at = self.odd_increases[odd].at;
            if is_first || news.may_be_known_to(edits.scene.cx, edits.face(at)) {
                let (sure, forgives) = (
                    self.sure_of(edits, at, &self.past_of_increase(edits, at)),
                    self.forgiven_odd(edits, at),
                );
                self.odd_increases[odd] = OddIncrease { at, sure, forgives };
            }
        }
        let settled = if self.has_blinds {
            self.settle(edits, &increases, &decreases, &mut news, is_first)
        } else {
            vec![]
        };
        let may_forgive_more = self.has_blinds || !decreases.is_empty();
        for at in if may_forgive_more { self.affected(edits, true, &increases, &news) } else { increases } {
            self.weigh_offer(edits, at);
        }
        // Further increases can only lower a bonus, so the other bounds still hold.
        while let Some((bound, at)) = self.offers.last().copied()
            && self.weigh_offer(edits, at) < bound.into()
        {}
        settled
    }

    fn file(&mut self, edits: Edits, at: usize, news: &mut Earliest) {
        let (row, past, worth) = (edits.face(at), edits.past(at), edits.all[at].worth);
        let (lane, lowered) = match worth > 0 {
            true => self.increases.push(
                at,
                row,
                &past.dots,
                &self.sure_of(edits, at, &self.past_of_increase(edits, at)),
            ),
            false => self.decreases.push(at, row, &past.dots, &Seen::NONE),
        };
        self.notes.update(at, |note| note.lane = Some(lane as u32));
        if self.notes.at(at).rest.is_some() {
            let count = self.blinds_of.entry(row.dot.origin).or_default();
            *count += 1;
            self.notes.update(at, |note| note.looks = (blind::THOROUGH_LOOKS / *count) as u16);
        }
        self.add_to_plain(worth);
        news.include(row);
        lowered.inspect(|at| _ = news.include_dot(edits.face(*at).dot));
    }

    /// A decrease that saw another copy of an increase did not come before it, though the copy that counts may have seen it.
    fn past_of_increase(&self, edits: Edits, at: usize) -> Past {
        let (mut past, mut twins) = (edits.past(at), Earliest::default());
        if !edits.all[at].twins.is_empty() && edits.all[at].share.is_none() {
            edits.all[at].twins.iter().for_each(|twin| _ = twins.include_dot(edits.scene.rows[*twin].dot));
            for index in [&self.decreases, self.twinned_decreases.others()] {
                index.first_dots_to_see(&twins).for_each(|dot| stop_before(&mut past.dots, dot));
            }
        }
        past
    }

    /// Dots up to which every copy of a filed decrease stands for one that is in this past.
    fn surely_in(&self, past: &Past) -> Seen {
        let raised = Past { dots: self.twinned_decreases.raised(&past.dots), ..*past };
        self.twinned_decreases.others().surely_in(&Past { dots: self.decreases.surely_in(&raised), ..*past })
    }

    /// The same for all decreases, and the past of an increase.
    fn sure_of(&self, edits: Edits, at: usize, past: &Past) -> Seen {
        let mut sure = self.surely_in(past);
        // Through their copies, two edits may each have seen the other. The head takes neither to have come after.
        let head = if self.head.has(at) { self.head.members() } else { &[] };
        for decrease in head.iter().filter(|it| edits.all[**it].worth < 0 && !edits.is_after(at, **it)) {
            edits.scene.faces(&edits.all[*decrease]).for_each(|face| stop_before(&mut sure, face.dot));
        }
        let odd = self.odd_decreases.iter().flat_map(|at| edits.scene.faces(&edits.all[*at]));
        let is_later = |row: &&Row| {
            row.name
                .numbered
                .zip(past.numbered)
                .is_some_and(|(a, b)| a.writer == b.writer && a.number >= b.number)
        };
        odd.filter(is_later).for_each(|row| stop_before(&mut sure, row.dot));
        sure
    }

    fn sum_up(&mut self, edits: Edits) {
        for index in [&mut self.increases, &mut self.decreases] {
            index.sum_up(&self.figures, |at| edits.face(at).dot);
        }
    }

    /// The `new` edits, and those that know any of the `news`: all increases, or all decreases.
    fn affected(&self, edits: Edits, of_increases: bool, new: &[usize], news: &Earliest) -> Vec<usize> {
        let mut affected = new.to_vec();
        let knows = |at: &usize| news.may_be_known_to(edits.scene.cx, edits.face(*at));
        affected.extend(self.index(of_increases).may_know(news).filter(knows));
        match of_increases {
            true => affected.extend(self.odd_increases.iter().map(|odd| odd.at).filter(knows)),
            false => affected.extend(self.odd_decreases.iter().copied().filter(knows)),
        }
        affected.sort_unstable();
        affected.dedup();
        affected
    }

    /// Gives an increase its exact place among the offers, and returns its bonus.
    fn weigh_offer(&mut self, edits: Edits, at: usize) -> i128 {
        let bonus = crate::wire::clamp(self.bonus(edits, at)).max(0);
        let before = self.notes.update(at, |note| std::mem::replace(&mut note.bonus, bonus));
        if before != bonus {
            self.offers.remove(&(before, at));
            self.offers.extend((bonus > 0).then_some((bonus, at)));
        }
        bonus.into()
    }
}
