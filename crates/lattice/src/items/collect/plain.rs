//! A collection's short way over a pile of [plain](Row::is_plain) rows, which nearly all are.
//!
//! Such a pile has no second copy, no wait and no sum. So a row goes if it is spent and old, and otherwise keeps its bytes
//! but for a mark or its age. Debug builds hold each result against that of the general pass.

use smallvec::SmallVec;

use super::{Pass, is_old};
use crate::items::binding::Binding;
use crate::items::pile::Pile;
use crate::items::piles::Summary;
use crate::items::row::{Age, Kind, Packed, Row};
use crate::{EditId, Malformed};

/// What the rule needs of a plain row.
struct Sketch<'a> {
    packed: Packed<'a>,
    id: EditId,
    kind: Kind,
    amount: i64,
    binding: Binding<'a>,
    is_spent: bool,
    was_marked_spent: bool,
    is_old: bool,
    was_marked_old: bool,
    is_forgotten: bool,
}

/// The pile needs the general pass.
pub(super) struct NotPlain;

impl From<Malformed> for NotPlain {
    fn from(_: Malformed) -> Self {
        Self
    }
}

impl Pass<'_> {
    /// Writes the rows that stay. Gives what they show, if that needs no count. It notes only late copies.
    pub(super) fn over_plain(&mut self, pile: Pile, out: &mut Vec<u8>) -> Result<Option<Summary>, NotPlain> {
        let mut rows = SmallVec::<[Sketch; 32]>::new();
        self.sketch(pile, &mut rows)?;
        spend(pile, &mut rows)?;
        let (mut added, mut set, mut has_increase, mut needs_count) = (0i64, 0, false, false);
        for row in rows.iter().filter(|it| !it.is_spent) {
            let backs = |it: &Sketch| {
                !it.is_spent
                    && it.kind.is_increase()
                    && pile.cx.covers_copy(row.binding, it.packed.dot, it.id)
            };
            match row.kind {
                Kind::Add => added = added.saturating_add(row.amount),
                Kind::Set => set = set.max(row.amount),
                _ if rows.iter().any(backs) => needs_count = true,
                _ => return Err(NotPlain),
            }
            has_increase |= row.kind.is_increase();
        }
        for row in rows.iter().filter(|it| !(it.is_old && it.is_spent)) {
            let is_sightless = row.kind != Kind::Set || row.binding.is_empty();
            if row.is_old && !(row.was_marked_old && is_sightless) {
                let binding = if row.kind == Kind::Set { Binding::default() } else { row.binding };
                Row { age: Age::Old, binding, ..row.packed.read()? }.write(out, pile.cx.seen.origins());
            } else {
                row.packed.copy(row.is_spent && !row.was_marked_spent, out);
            }
            self.has_late_copy |= row.is_spent && row.is_forgotten;
        }
        let quantity = added.saturating_add(set);
        Ok((!needs_count).then_some(Summary { quantity, has_increase, ..Summary::default() }))
    }

    #[inline]
    fn sketch<'a>(&self, pile: Pile<'a>, rows: &mut SmallVec<[Sketch<'a>; 32]>) -> Result<(), NotPlain> {
        if pile.long.is_some() || pile.cx.is_masked || !self.erased.is_empty() {
            return Err(NotPlain);
        }
        for packed in pile.short {
            let row = packed.read()?;
            if !row.is_plain() || !pile.cx.seen.agreed.has(row.dot) || rows.iter().any(|it| it.id == row.id) {
                return Err(NotPlain);
            }
            let is_old = is_old(&row, self.passed, self.cut);
            rows.push(Sketch {
                packed,
                id: row.id,
                kind: row.kind,
                amount: row.amount,
                binding: row.binding,
                is_spent: row.is_spent || !row.kind.can_stand() || pile.cx.bought.has(row.dot),
                was_marked_spent: row.is_spent,
                is_old,
                was_marked_old: row.age == Age::Old,
                is_forgotten: !is_old && self.forgotten.knows(self.forgotten_end, row.id, row.age),
            });
        }
        let may_be_sealed = self.cut.unsummed.is_some_and(|it| rows.len() > it as usize);
        if may_be_sealed { Err(NotPlain) } else { Ok(()) }
    }
}

/// Spends what the removals cover.
#[inline]
fn spend(pile: Pile, rows: &mut [Sketch]) -> Result<(), NotPlain> {
    for by in (0..rows.len()).rev() {
        let Sketch { kind, binding, .. } = rows[by];
        if !kind.is_removal() || binding.is_empty() {
            continue;
        }
        // A later copy of that removal may make this one void.
        let is_removal = |id| rows.iter().any(|it| it.id == id && it.kind.is_removal());
        if kind == Kind::Set && binding.names().any(is_removal) {
            return Err(NotPlain);
        }
        for (_, row) in rows.iter_mut().enumerate().filter(|(at, row)| *at != by && !row.is_spent) {
            row.is_spent = pile.cx.covers_copy(binding, row.packed.dot, row.id);
        }
    }
    Ok(())
}
