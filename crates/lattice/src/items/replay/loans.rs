//! What a displaced decrease counts as having seen.
//!
//! Ann's waiting decrease may use up, in a receipt, the add that Bob's saw. His is then [carried](super::carry), and must
//! take her place among the adds that come. To copy her sight into his row would take the square of their number. So a
//! checkout makes one numbered *loan*: those that have taken from the receipt lend, and those that they displaced borrow.
//! A borrower counts while some lender of its loan stands, and has itself seen a standing increase.

use std::collections::BTreeSet;

use super::carry::is_remainder;
use crate::items::count::Fate;
use crate::items::row::Row;
use crate::wire::{Put, Reader};

/// The loans in which a carried decrease has a part.
#[derive(Clone, Debug, Default)]
pub(in crate::items) struct Loans {
    pub lent: BTreeSet<u64>,
    pub borrowed: BTreeSet<u64>,
}

impl Loans {
    /// Those of all these rows together.
    pub fn of<'a>(rows: impl IntoIterator<Item = Row<'a>>) -> Self {
        let mut loans = Self::default();
        for row in rows.into_iter().filter(is_remainder) {
            let mut reader = Reader(row.binding.loans());
            while let Ok(number) = reader.number() {
                if number % 2 == 0 { &mut loans.lent } else { &mut loans.borrowed }.insert(number / 2);
            }
        }
        loans
    }

    pub fn unused_number(&self) -> u64 {
        self.lent.last().max(self.borrowed.last()).map_or(0, |last| last + 1)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.lent.iter().for_each(|loan| bytes.put_number(loan << 1));
        self.borrowed.iter().for_each(|loan| bytes.put_number(loan << 1 | 1));
        bytes
    }
}

/// For a short pile whose decreases have been judged by their own sight.
pub(in crate::items) fn back_borrowers(rows: &[Row], fates: &mut [Fate]) {
    let copies = |at: usize| rows.iter().copied().filter(move |it| it.is_copy_of(&rows[at]));
    let backed = Loans::of((0..rows.len()).filter(|at| fates[*at] == Fate::Counts).flat_map(copies)).lent;
    for (at, fate) in fates.iter_mut().enumerate() {
        if *fate == Fate::Idle && !Loans::of(copies(at)).borrowed.is_disjoint(&backed) {
            *fate = Fate::Counts;
        }
    }
}
