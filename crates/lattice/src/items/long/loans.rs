//! The part of a [tally](super::Tally) for carried decreases that [lend or borrow](crate::items::replay::loans) their sight.

use std::collections::BTreeSet;

use super::tally::{FIRST_DOT, OTHER_AMOUNTS};
use super::update::Update;
use crate::Dot;
use crate::items::count::Fate;
use crate::items::replay::loans::Loans;
use crate::items::row::Row;
use crate::items::tree::{Only, Tree};

#[derive(Clone, Debug, Default)]
pub(super) struct ByLoan {
    /// Those that had seen a standing increase when they were last judged. Some may have been spent since.
    lenders: Tree<Only<(u64, Dot, u8)>>,
    borrowers: Tree<Only<(u64, Dot, u8)>>,
    /// The loans by which the borrowers are judged.
    backed: BTreeSet<u64>,
}

impl ByLoan {
    pub fn heap_bytes(&self) -> usize {
        self.lenders.heap_bytes() + self.borrowers.heap_bytes()
    }
}

impl Update<'_, '_> {
    /// Files a carried decrease that speaks for its edit, and says whether a loan backs it.
    pub(super) fn file_loans(&mut self, row: &Row, has_backer: bool) -> bool {
        let loans = Loans::of(self.tally.rows_with(self.source, row.id).filter(|it| it.is_copy_of(row)));
        let ByLoan { lenders, borrowers, backed } = &mut **self.tally.by_loan.get_or_insert_default();
        for key in loans.lent.iter().map(|loan| (*loan, row.dot, row.part)) {
            lenders.update(key, |_| has_backer.then_some(Only(key)));
        }
        loans.borrowed.iter().for_each(|loan| borrowers.insert(Only((*loan, row.dot, row.part))));
        !loans.borrowed.is_disjoint(backed)
    }

    /// Has the borrowers judged again whose loans have gained their first lender, or lost their last.
    pub(super) fn wake_borrowers(&mut self) {
        let Some(ByLoan { lenders, borrowers, backed }) = self.tally.by_loan.as_deref_mut() else { return };
        let (before, mut next) = (std::mem::take(backed), 0);
        while let Some(Only(key @ (loan, dot, part))) = lenders.first_from((next, FIRST_DOT, 0)) {
            if self.tally.standing.get((OTHER_AMOUNTS, dot, part)).is_some_and(|it| it.fate == Fate::Counts) {
                backed.insert(loan);
                next = loan + 1;
            } else {
                lenders.remove(key);
            }
        }
        for &loan in before.symmetric_difference(backed) {
            borrowers.visit(&((loan, FIRST_DOT, 0)..(loan + 1, FIRST_DOT, 0)), |run| {
                self.unbacked.extend(run.iter().map(|&Only((_, dot, part))| (dot, part)));
            });
        }
    }
}
