//! Edits that may have come back from an old disk, after their shard has lost its record of what was retired.
//!
//! Such a row is not agreed, the object's own [record](super::departed) cannot tell whether its dot was retired, and an edit
//! with its id may have been collected. It is either an edit that never left that disk, or one that has counted already.
//!
//! A sound shard's progress tells those apart, so a merge notes nothing. Only a replica knows that the progress was given up.
//! It then makes an *objection*: an edit that changes nothing, under an id as old as the row's, which says that it is a repeat.
//! Every replica [disputes](super::dispute) the item for that, and a set or a removal takes both rows.

use super::Items;
use super::binding::{Binding, Notes};
use super::count::Fate;
use super::delta::put_part;
use super::erased::is_mask;
use super::forgotten::Memory;
use super::row::{Kind, Row, unpack};
use crate::{Dot, EditId, Point};

impl Items {
    /// A change for each such row that has no objection yet. Only edits from before that Unix millisecond are suspected.
    pub fn objections(&self, lost_by: u64, has_ended: &dyn Fn(Dot) -> bool) -> Vec<Vec<u8>> {
        let (agreed, mut changes) = (&self.seen.agreed, Vec::new());
        let may_be_retired = |dot: Dot| self.has_retired(dot).is_none() && has_ended(dot);
        if agreed.retirements() == 0
            || !self.seen.merged.iter().any(|it| !agreed.has(it) && may_be_retired(it))
        {
            return changes;
        }
        let may_have_returned = |row: &Row| {
            may_be_retired(row.dot)
                && row.age.millis().is_none_or(|millis| millis < lost_by)
                && matches!(self.settled().forgotten.recall(row.id, row.age), Memory::Expired(_))
                && !row.binding.notes().intersects(Notes::MAY_REPEAT | Notes::IMPORTED)
        };
        self.piles.visit(self.context(), Some(agreed), |item, pile| {
            let mut rows = Vec::from_iter(unpack(pile.beyond(agreed)).filter(may_have_returned));
            rows.retain(|row| pile.rows_with(id_of_objection(row)).next().is_none());
            if rows.is_empty() || is_mask(item) {
                return;
            }
            let (counted, binding) =
                (pile.count(Point::Merged), Binding::default().with_notes(Notes::REPEATS_A_NODES_ID));
            // A copy that is agreed has not been collected, and the edit counts once.
            let has_agreed_copy =
                |row: &Row| pile.rows_with(row.id).any(|it| agreed.has(it.dot) && it.is_copy_of(row));
            for row in rows.iter().filter(|it| matches!(counted.fate(it), Fate::Counts | Fate::Duplicate)) {
                if !has_agreed_copy(row) {
                    let mut change = Vec::new();
                    put_part(&mut change, item, &Row { binding: binding.get(), ..objection_to(row) }, &[]);
                    changes.push(change);
                }
            }
        });
        changes
    }
}

/// Whatever takes the row is of the kind that takes this one.
fn objection_to<'a>(row: &Row<'a>) -> Row<'a> {
    let kind = if matches!(row.kind, Kind::Put | Kind::Count) { row.kind } else { Kind::Add };
    let Row { age, place, rank, field, text, .. } = *row;
    Row {
        id: id_of_objection(row),
        age,
        is_listed: true,
        place,
        rank,
        field,
        text,
        ..Row::new(Row::NEXT_DOT, kind, 0)
    }
}

/// All replicas' objections to a row are copies of one edit. It keeps the 16 bits by which the row's id may be [marked](super::ids).
fn id_of_objection(row: &Row) -> EditId {
    EditId::hashed(row.id.0 ^ (u64::from(row.part) + 1) << 16)
}
