//! Edits that an old disk may have brought back, in a shard that has accepted a loss.
//!
//! Only the shard's `have` knew every edit that its objects had [retired](crate::gc::retired), and it may have been given up.
//! So before a replica shows or agrees on an edit that might be one of those, it [objects](Object::objections) to it.
//! That is an edit like any other, so all replicas end alike, and the item is disputed until it is set or removed.

use trellis_lattice::Object;

use super::losses::Horizon;
use crate::object::slot::Slot;
use crate::object::visit::Visit;
use crate::replica::Replica;

impl Replica {
    /// Never so unless the shard has accepted a loss.
    #[inline]
    pub fn may_have_returned_edits(&self, slot: &Slot<impl Object>) -> bool {
        slot.has_retired()
            && slot.object.unagreed_edits() > 0
            && self.losses.horizon(Horizon::Retirements) > 0
    }
}

impl<O: Object> Visit<'_, O> {
    /// Must come before the object's unagreed edits are shown, offered or agreed on.
    pub fn object_to_returned_edits(&mut self) {
        if self.replica.may_have_returned_edits(self.slot) {
            let lost_by = self.replica.losses.horizon(Horizon::Retirements);
            for change in self.slot.object.objections(lost_by, &|dot| self.is_dead(dot)) {
                self.issue(&change);
            }
        }
    }
}
