//! What an increase's offer comes to in a long item.

use super::index::Past;
use super::run::Column;
use super::{Edits, LongSum};
use crate::{Numbered, Seen};

/// The part of an item that a blind decrease knows.
pub(super) struct Within<'a> {
    pub decrease: usize,
    pub past: &'a Past,
    /// Every increase up to here is in that past.
    pub increases: Seen,
}

impl LongSum {
    /// What the increase forgives, less the increases that then do not count.
    pub(super) fn bonus(&self, edits: Edits, at: usize) -> i128 {
        if self.head.has(at)
            || !self.makes_offer(edits, at)
            || edits.is_set(at) && self.largest_set != Some(at)
        {
            return 0;
        }
        let (past, odd) = (self.past_of_increase(edits, at), self.forgiven_odd(edits, at));
        let forgiven = self.decreases.total_in(&past, Column::Taken)
            + self.twinned_decreases.total_in(&past, Column::Taken, &self.figures)
            + self.total_of_odd(odd, Column::Taken);
        if forgiven == 0 {
            return 0;
        }
        forgiven - self.increased + self.counted_for(edits, at, &past, odd, None)
    }

    pub(super) fn makes_offer(&self, edits: Edits, at: usize) -> bool {
        let edit = &edits.all[at];
        edit.share.is_none_or(|share| edits.scene.rows[edit.row].shares()[usize::from(share)].makes_offer)
    }

    /// A bit for each odd decrease that the edit came after.
    pub(super) fn forgiven_odd(&self, edits: Edits, at: usize) -> u128 {
        let odd = self.odd_decreases.iter().take(u128::BITS as usize).enumerate();
        odd.fold(0, |bits, (bit, decrease)| bits | u128::from(edits.is_after(at, *decrease)) << bit)
    }

    pub(super) fn odd_among(&self, bits: u128) -> impl Iterator<Item = usize> {
        let odd = self.odd_decreases.iter().take((u128::BITS - bits.leading_zeros()) as usize).enumerate();
        odd.filter(move |(bit, _)| bits >> bit & 1 == 1).map(|(_, at)| *at)
    }

    pub(super) fn total_of_odd(&self, bits: u128, column: Column) -> i128 {
        self.odd_among(bits).map(|at| i128::from(self.figures.at(at).amounts[column as usize])).sum()
    }

    /// The total of the increases that count for an offer, itself included. It forgives the filed decreases in its
    /// `past`, and the `odd` ones.
    pub(super) fn counted_for(
        &self,
        edits: Edits,
        at: usize,
        past: &Past,
        odd: u128,
        within: Option<&Within>,
    ) -> i128 {
        let (scene, face) = (edits.scene, edits.face(at));
        let mut filed = self.decreases.covering(past);
        filed.join(
            &self.twinned_decreases.others().covering(&Past { dots: past.dots.clone(), numbered: None }),
        );
        let mut all = filed.clone();
        for decrease in self.odd_among(odd).map(|at| &edits.all[at]) {
            let known = scene.faces(decrease).find(|copy| scene.cx.covers(&face.saw, copy));
            known.unwrap_or(scene.face(decrease)).dots().for_each(|dot| _ = all.add(dot));
        }

        // Its writer's later increases came after it, and so after all that it came after.
        let end = match within {
            None => past.numbered.map(|it| Numbered { number: u64::MAX, ..it }),
            Some(within) => same_writer(within.past, past),
        };
        let below = |it: Numbered| self.increases.total_below(it, Column::Most);
        let by_number = end.zip(past.numbered).map_or(0, |(end, own)| {
            below(end) - below(Numbered { number: own.number.saturating_add(1), ..own }).min(below(end))
        });
        let mark = self.notes.at(at).lane.filter(|_| end.is_none()).map(|lane| (lane as usize, face.dot));
        let (by_lane, has_itself) =
            self.increases.total_after(&all, within.map(|it| &it.increases), end, mark);

        let is_counted = |other: &&super::OddIncrease| {
            let is_after = || other.forgives & odd == odd && other.sure.covers(&filed);
            other.at != at && (is_after() || edits.face(other.at).name.follows(face.name) == Some(true))
        };
        let largest_set = within.map_or(self.largest_set, |it| self.largest_set_known(edits, it.decrease));
        let others = self.odd_increases.iter().filter(is_counted).map(|other| other.at).filter(|other| {
            (!edits.is_set(*other) || largest_set == Some(*other))
                && within.is_none_or(|it| knows(edits, it.decrease, *other))
        });
        let rest = others.chain((!has_itself).then_some(at)).map(|at| i128::from(edits.all[at].worth));
        by_number + by_lane + rest.sum::<i128>()
    }

    pub(super) fn largest_set_known(&self, edits: Edits, by: usize) -> Option<usize> {
        // They are there in the order of their sizes.
        self.odd_increases.iter().map(|odd| odd.at).find(|at| edits.is_set(*at) && knows(edits, by, *at))
    }
}

pub(super) fn knows(edits: Edits, at: usize, other: usize) -> bool {
    edits.scene.knows(edits.face(at), &edits.all[other])
}

/// The first one's number, if both have one writer.
pub(super) fn same_writer(first: &Past, second: &Past) -> Option<Numbered> {
    first.numbered.filter(|own| second.numbered.is_some_and(|other| other.writer == own.writer))
}
