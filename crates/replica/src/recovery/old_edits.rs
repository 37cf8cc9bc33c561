//! The edits of an old row, when the copy that repairs it cannot tell whether it has retired them.
//!
//! Only a shard's `have` tells a [retired](crate::gc::retired) edit from one that never arrived, and a replica that has lost
//! its base has none until it is refilled. To merge such an edit could bring back what was removed, and to drop it could lose its
//! only copy. So the repair waits for a source that can tell. If there is none, the object counts as lost, and the operator's
//! word gives up those of the edits that seem to have spread.

use trellis_lattice::{Dot, Object, Point, Seen};

use crate::catch_up::fetch::{Body, Fetched};
use crate::object::visit::Visit;

impl<O: Object> Visit<'_, O> {
    /// Whether a provisional object may take this answer now. The edits that are given up are added to what it has retired.
    pub(super) fn settle_old_edits(&self, fetched: &mut Fetched) -> bool {
        let unjudged = self.unjudged_by(fetched).unwrap_or_default();
        if unjudged.is_empty() {
            return true;
        }
        let own = &self.replica.damage.objects[&self.slot.key];
        let is_given_up = self.replica.damage.is_accepted
            && own.peers_copies().count() == self.replica.tenancy.others().len();
        if is_given_up {
            fetched.seen.join(&unjudged.iter().filter_map(|last| self.spread_part(last)).collect());
        }
        is_given_up
    }

    /// The edits from before the damage that the sender's copy may have retired without knowing it.
    fn unjudged_by(&self, fetched: &Fetched) -> Option<Seen> {
        let (true, Body::Whole { object, beyond: None, .. }) = (fetched.is_refilling, &fetched.body) else {
            return None;
        };
        let (damage, object) = (&self.replica.damage, O::decode(&self.slot.key, object).ok()?);
        let (own, theirs) = (&damage.objects[&self.slot.key], object.seen(Point::Merged));
        if theirs.retirements() <= self.slot.seen().retirements() {
            return None;
        }
        let mut judged = self.dots_of_baselines(fetched)?;
        judged.join(&fetched.seen);
        // A copy that names an edit after those retirements shows that it stands.
        own.peers_copies()
            .filter(|it| it.retirements() >= theirs.retirements())
            .for_each(|it| _ = judged.join(it));
        let mut old = own.older_row().clone();
        damage.case.iter().for_each(|(_, mark)| _ = old.join(&mark.have));
        let mut unjudged = old.meet(self.slot.seen());
        unjudged.retain(|dot| dot.is_edit() && theirs.get(dot.origin) == 0 && !judged.has(dot));
        Some(unjudged)
    }

    /// How far an origin's edits had reached every replica, or were stored with no sign that some replica lacked them.
    fn spread_part(&self, Dot { origin, number }: Dot) -> Option<Dot> {
        let unspread = &self.replica.unspread_edits;
        let older_row = self.replica.damage.objects[&self.slot.key].older_row();
        let unsuspected = if unspread.has_any_of(origin) { 0 } else { older_row.get(origin) };
        let spread = self
            .replica
            .stability
            .everywhere()
            .get(origin)
            .max(unspread.unnamed_through(origin))
            .max(unsuspected);
        (spread > 0).then_some(Dot { origin, number: number.min(spread) })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use trellis_lattice::Origin;
    use trellis_lattice::list::List;
    use trellis_mesh::NodeId;

    use super::*;
    use crate::catch_up::fetch::Echo;
    use crate::object::slot::Head;
    use crate::object::task::Task;
    use crate::recovery::object::Testimony;
    use crate::rig::{ME, Rig, edits, key};

    const SOURCE: NodeId = NodeId(2);

    /// A copy with an edit that is not agreed yet, and one that has retired it two turns later.
    fn old_and_new() -> (List, List) {
        let (mut old, mut delta) = (List::empty(&key()), Vec::new());
        old.apply(edits(NodeId(1), 1).iter().next().unwrap(), &Seen::default(), &[]).unwrap();
        old.unagreed(&mut delta);
        let mut new = old.clone();
        new.agree(&delta).unwrap();
        new.retire(&edits(NodeId(1), 1), false);
        (old, new)
    }

    fn answer(rig: &mut Rig, object: &List, mut body: Body) -> Fetched {
        body.write_object(object, &mut Vec::new());
        Fetched {
            key: key(),
            echo: Echo { asker: rig.replica().origin, sent: Duration::ZERO, bulk: false },
            server: Origin(1),
            seen: object.seen(Point::Merged).clone(),
            is_abridged: false,
            baselines: Default::default(),
            turn: 0,
            index: 0,
            forgotten: Default::default(),
            is_partial: false,
            is_refilling: false,
            body,
        }
    }

    fn take(rig: &mut Rig, fetched: Fetched) {
        rig.visit().run(Task::Fetched {
            from: SOURCE,
            fetched: Box::new(fetched),
            caveats: Default::default(),
        });
    }

    /// Seed 8620736 in journal/two-seeds-of-counting.md.
    #[test]
    fn an_old_row_brings_back_no_edit_that_a_source_without_its_base_has_retired() {
        for is_accepted in [false, true] {
            let ((old, new), mut rig, mut row) =
                (old_and_new(), Rig::new(crate::Tenant::founder(ME)), Vec::new());
            (rig.slot.object, rig.replica().standing.disk.filled) = (old, true);
            rig.slot.encode_row(&mut row);
            rig.replica().note_lost_row(&key(), Some(&row));
            let head = Head { turn: 2, ..Head::default() };
            let hear_all = |rig: &mut Rig, is_refilling| {
                rig.shard.replica.open_case(&mut rig.cx);
                let case = rig.replica().damage.case.as_ref().map(|it| it.0);
                for peer in (1..5).map(NodeId) {
                    let (head, copy) =
                        if peer == SOURCE { (&head, &new) } else { (&Head::default(), &List::empty(&key())) };
                    rig.visit().on_testimony(peer, case, Box::new(Testimony::from_behind(head, copy)));
                }
                let body = Body::Whole {
                    head: head.clone(),
                    object: Default::default(),
                    beyond: None,
                    after: 0,
                    outcomes: Vec::new(),
                };
                let mut fetched = Fetched { turn: 2, is_refilling, ..answer(rig, &new, body) };
                if !is_refilling {
                    fetched.seen.join(&edits(NodeId(1), 1));
                }
                take(rig, fetched);
                rig.visit().advance_repair();
            };
            hear_all(&mut rig, true);
            assert!(!rig.slot.has_retired() && rig.replica().damage_status().is_lost, "it has guessed");
            if is_accepted {
                rig.shard.replica.accept_loss(&mut rig.cx);
            }
            hear_all(&mut rig, is_accepted);
            assert_eq!(rig.slot.seen(), new.seen(Point::Merged));
        }
    }

    #[test]
    fn a_replica_without_its_base_takes_no_retired_edit_from_a_peers_old_row() {
        let ((old, new), mut rig) = (old_and_new(), Rig::new(crate::Tenant::founder(ME)));
        (rig.slot.object, rig.slot.head.turn, rig.replica().checkpoints.was_base_lost) =
            (new.clone(), 2, true);
        let fetched = answer(&mut rig, &old, Body::Delta(Default::default(), Seen::default()));
        take(&mut rig, Fetched { is_partial: true, ..fetched });
        assert_eq!(rig.slot.seen(), new.seen(Point::Merged));
    }
}
