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
    pub(super) fn object_to_returned_edits(&mut self) {
        if self.replica.may_have_returned_edits(self.slot) {
            let lost_by = self.replica.losses.horizon(Horizon::Retirements);
            for change in self.slot.object.objections(lost_by, &|dot| self.is_dead(dot)) {
                self.issue(&change);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use trellis_lattice::list::{Edit, List};
    use trellis_lattice::{Cut, Dot, EditRequest, Origin, Point, RequestId, Seen, Submission, Token};

    use super::*;
    use crate::Tenant;
    use crate::rig::{ME, Rig};

    /// Merges that origin's first edit, whose id its node made at that Unix millisecond.
    fn add(list: &mut List, origin: Origin, millis: u128) {
        let (mut token, mut change) = (Token::default(), Vec::new());
        token.extend();
        let request = &EditRequest {
            edit: Edit::Add { item: "jam", quantity: 1 }.encode(),
            id: Some(RequestId((millis << 80).to_be_bytes()).made_by_a_node()),
            is_first_copy: true,
            ..EditRequest::default()
        };
        let submission = Submission {
            request,
            token: &token,
            ahead: &Seen::NONE,
            hidden: &Default::default(),
            unsalvaged: &[],
            is_of_format_6: false,
            is_of_format_7: false,
            lacks_object: false,
            unix_millis: 0,
            old_ids_before: 0,
            is_unverified: false,
        };
        List::default().prepare(&submission, &mut change).unwrap();
        list.apply(Dot { origin, number: 1 }, &Seen::NONE, &change).unwrap();
    }

    /// Its node's clock is slow, so a collection has passed a later id. That looks just like a return.
    #[test]
    fn an_add_under_the_watermark_is_disputed_only_if_a_loss_was_accepted_after_it() {
        for (accepted_at, is_disputed) in [(None, false), (Some(100), false), (Some(300), true)] {
            let rig = &mut Rig::new(Tenant::founder(ME));
            add(&mut rig.slot.object, Origin(7), 500);
            let (delta, list) = (rig.visit().unagreed().0, &mut rig.slot.object);
            list.agree(&delta).unwrap();
            list.mend(1);
            let seen = list.seen(Point::Merged).clone();
            list.collect(
                1,
                &Cut { seen: seen.clone(), ids_before: u64::MAX, unsummed: Some(256), ..Cut::default() },
            );
            list.retire(&seen, false);
            add(list, Origin(8), 200);
            accepted_at.inspect(|millis| rig.replica().losses.raise_horizon(Horizon::Retirements, *millis));
            assert_eq!(rig.visit().is_in_doubt(None, Default::default()), is_disputed, "{accepted_at:?}");
        }
    }
}
