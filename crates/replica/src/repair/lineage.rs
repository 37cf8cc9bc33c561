//! Going on with an object whose latest turns an operator has given up.
//!
//! It cannot simply count on from the turn that is left. Raft entries, holds and tokens of the lost turns may still be
//! about, so replicas would take those turns in different ways. And no replica's progress speaks of what is left, so
//! a catch-up would pass it by.
//!
//! So the object skips far beyond any turn that it can have had, and begins a new *lineage*. All that is from the lost
//! turns is then simply old, and any other copy gives way to this one as to any that is turns ahead. An empty edit
//! makes every replica fetch it.

use trellis_lattice::{Object, Point, Seen};

use crate::object::slot::Head;
use crate::object::visit::Visit;

/// At 500 turns a second, an object would take 70 years for so many.
const TURNS_PER_LINEAGE: u64 = 1 << 40;

/// How often the object had lost turns by this one. Only within a lineage does each turn follow from the last.
pub fn lineage_of(turn: u64) -> u64 {
    turn / TURNS_PER_LINEAGE
}

impl<O: Object> Visit<'_, O> {
    /// Replicas that do this at once have heard each other, so they start from the same turn and come to the same.
    pub(super) fn begin_lineage(&mut self) {
        let head = &mut self.slot.head;
        (head.turn, head.tip, head.lineage_position) = (head.turn + TURNS_PER_LINEAGE, None, head.position);
        (self.slot.heard_after, self.slot.changed) = (head.turn, true);
    }

    /// A replica on an empty disk may have taken old turns while the others gave them up. What it agreed in them
    /// cannot be merged into their copy, and is given up too. Any other edit of its own must not be.
    pub fn has_only_turns_given_up_beyond(&self, head: &Head, seen: &Seen) -> bool {
        let agreed = self.slot.object.seen(Point::Agreed);
        lineage_of(head.turn) > lineage_of(self.slot.head.turn)
            && self.slot.seen().iter().all(|dot| agreed.has(dot) || seen.has(dot))
    }
}
