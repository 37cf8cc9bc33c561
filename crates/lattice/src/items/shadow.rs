//! Saving an edit whose predecessor is lost.
//!
//! A version vector that has an origin's dot has all that origin's earlier ones. So if a disk has lost one edit before it
//! spread, the next cannot be merged under its own dot: the lost one would pass for merged, its session would not be told,
//! and replicas would differ for good if a copy turned up after all. Under a fresh dot it would escape the removals whose
//! sessions had seen it. So it is merged under its [shadow](Dot::shadow), which whoever saw the dot has seen too.
//!
//! An origin's shadows rise like its dots, so their vector also covers the edits that they skipped. One of those that turns up
//! goes into another [run](Dot::shadows).

use super::Items;
use super::binding::Notes;
use super::delta::{check_items, for_each_item, put_part, read_change};
use super::forgotten::Memory;
use super::row::{Row, unpack};
use super::unmerged::rows;
use crate::points::Points;
use crate::wire::Reader;
use crate::{Dot, Malformed, Origin, Seen, Span};

/// Words a change of one `author` for a `new_author`. The rows that it gives show the same whoever that is.
///
/// What it had seen may be lost, and may yet turn up. So it awaits all that, and not only what its first author lacked.
pub fn shadow_of_change(change: &[u8], author: &Seen, new_author: &Seen) -> Result<Vec<u8>, Malformed> {
    let (old, new, mut shadow): (Vec<Origin>, Vec<Origin>, _) =
        (author.origins(), new_author.origins(), Vec::new());
    for (item, row, _) in read_change(Row::NEXT_DOT, &old, change)? {
        let saw = row.binding.saw().chain(row.binding.spans().map(Span::last_dot));
        let awaits: Seen = row.binding.awaits().chain(saw).filter(Dot::is_edit).collect();
        let binding =
            row.binding.with(row.binding.saw(), row.binding.names(), awaits.iter(), row.binding.order());
        put_part(&mut shadow, item, &Row { binding: binding.get(), ..row }, &new);
    }
    Ok(shadow)
}

/// Words a change so that it [disputes](super::dispute) its items, where its id may have been forgotten.
pub fn as_a_possible_repeat(change: &[u8], author: &Seen) -> Result<Vec<u8>, Malformed> {
    let (origins, mut repeat): (Vec<Origin>, _) = (author.origins(), Vec::new());
    for (item, row, _) in read_change(Row::NEXT_DOT, &origins, change)? {
        let notes = (row.binding.notes() - Notes::OLD_ID_WAS_NEW) | Notes::REPEATS_A_NODES_ID;
        let binding = row.binding.with_notes_and_novelty(notes, &[]);
        put_part(&mut repeat, item, &Row { binding: binding.get(), ..row }, &origins);
    }
    Ok(repeat)
}

impl Items {
    /// See [`Object::has_had_shadow`](crate::Object::has_had_shadow).
    pub fn has_had_shadow(&self, dot: Dot, change: &[u8]) -> Option<bool> {
        let Some((item, row)) = rows(change).next() else { return Some(true) };
        let pile = self.piles.get(self.context(), item);
        if pile.rows_with(row.id).any(|it| Span::of(dot).has(it.dot)) {
            return Some(true);
        }
        match self.settled().forgotten.recall(row.id, row.age) {
            Memory::Taken => Some(true),
            // An edit of format 4 raises no dispute, and would count twice.
            Memory::Expired(_) if !row.is_listed => Some(true),
            // An erase moves rows out of their piles, and an idle writer's numbers are forgotten in the end.
            Memory::New if !self.is_erasing() && row.age.millis().is_some() => Some(false),
            Memory::New | Memory::Expired(_) => None,
        }
    }
}

/// Takes apart a delta that builds on a lost edit, into changes by this `author`, in the order of their dots.
pub fn changes_of_delta(delta: &[u8], author: &Seen) -> Result<Vec<(Dot, Vec<u8>)>, Malformed> {
    let (mut items, mut changes) = (Reader(delta), std::collections::BTreeMap::new());
    let (span, origins): (_, Vec<Origin>) = (Points::read(&mut items)?, author.origins());
    check_items(items, &span)?;
    for_each_item(items, &span, |item, rows| {
        for row in unpack(rows) {
            put_part(changes.entry(row.dot).or_default(), item, &Row { is_spent: false, ..row }, &origins);
        }
        Ok(())
    })?;
    Ok(changes.into_iter().collect())
}
