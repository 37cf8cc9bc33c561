//! What a displaced decrease counts as having seen.
//!
//! Ann's waiting decrease may use up, in a receipt, the add that Bob's saw. His is then [carried](super::carry), and must
//! take her place among the adds that come. To copy her sight into his row would take the square of their number. So a
//! checkout makes one numbered *loan*: those that have taken from the receipt lend, and those that they displaced borrow.
//! A borrower counts while some lender of its loan stands, and has itself seen a standing increase.

use std::collections::BTreeSet;

use super::carry::is_carried;
use super::count::Fate;
use super::row::Row;
use crate::wire::{Put, Reader};

/// The loans in which a carried decrease has a part.
#[derive(Clone, Debug, Default)]
pub(super) struct Loans {
    pub lent: BTreeSet<u64>,
    pub borrowed: BTreeSet<u64>,
    /// It borrows these only once it has no more left than it is owed. Until then it needs an add that it saw itself.
    pub deferred: BTreeSet<u64>,
    /// How much others have displaced it from.
    pub owed: u64,
}

impl Loans {
    /// Those of all these rows together.
    pub fn of<'a>(rows: impl IntoIterator<Item = Row<'a>>) -> Self {
        let mut loans = Self::default();
        for row in rows.into_iter().filter(is_carried) {
            let mut reader = Reader(row.binding.loans());
            while let Ok(number) = reader.number() {
                match (number & 3, number >> 2) {
                    (0, loan) => _ = loans.lent.insert(loan),
                    (1, loan) => _ = loans.borrowed.insert(loan),
                    (2, loan) => _ = loans.deferred.insert(loan),
                    (_, owed) => loans.owed = loans.owed.max(owed),
                }
            }
        }
        loans
    }

    pub fn expected(&self) -> impl Iterator<Item = u64> {
        self.borrowed.union(&self.deferred).copied()
    }

    pub fn unused_number(&self) -> u64 {
        self.lent.iter().copied().chain(self.expected()).max().map_or(0, |last| last + 1)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (tag, loans) in (0..).zip([&self.lent, &self.borrowed, &self.deferred]) {
            loans.iter().for_each(|loan| bytes.put_number(loan << 2 | tag));
        }
        if self.owed > 0 {
            bytes.put_number(self.owed << 2 | 3);
        }
        bytes
    }
}

/// For a short pile whose decreases have been judged by their own sight.
pub(super) fn back_borrowers(rows: &[Row], fates: &mut [Fate]) {
    let copies = |at: usize| rows.iter().copied().filter(move |it| it.is_copy_of(&rows[at]));
    let backed = Loans::of((0..rows.len()).filter(|at| fates[*at] == Fate::Counts).flat_map(copies)).lent;
    for (at, fate) in fates.iter_mut().enumerate() {
        if *fate == Fate::Idle && !Loans::of(copies(at)).borrowed.is_disjoint(&backed) {
            *fate = Fate::Counts;
        }
    }
}
