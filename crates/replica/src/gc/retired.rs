//! What an object has seen and no longer says.
//!
//! Once an object has retired an origin, its version vector is silent about it, yet an old token, change or
//! disk may still name that origin's dots. They must count as seen, or a session would wait for ever and
//! removed items would come back. The shard's `have` remembers them: it says how much of each origin is
//! merged into every object. What `have` does not cover yet is kept in the object's slot, and in its row.
//! On a disk that is being filled, that is nearly all of a peer's `have`, so it is kept as a
//! [`baseline`](crate::replication::baseline) that all its objects share.
//!
//! So a retired dot is always covered by one of the two, whatever the peers have or lose. But so is an edit that `have`
//! counts by mistake. So the object's [own record](Object::has_retired) comes first, and those two count only where it cannot tell.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use trellis_lattice::{Dot, Object, Origin, Seen};

use crate::object::slot::Slot;
use crate::object::visit::Visit;
use crate::replica::Replica;
use crate::replication::baseline::BaselineId;
use crate::{Frontier, Token};

/// Covers the dots that an object has retired and the shard's `have` lacks, and none that the object lacks.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Unspoken {
    pub dots: Seen,
    pub baselines: SmallVec<[BaselineId; 1]>,
}

impl Unspoken {
    pub fn spelled_out<'a>(&self, baseline: impl Fn(BaselineId) -> Option<&'a Seen>) -> Seen {
        let mut dots = self.dots.clone();
        self.baselines.iter().filter_map(|id| baseline(*id)).for_each(|it| _ = dots.join(it));
        dots
    }
}

impl Replica {
    /// While the log is being replayed, the streams are ahead of the objects.
    pub fn merged_everywhere(&self, origin: Origin) -> u64 {
        let checkpoints = &self.checkpoints;
        if checkpoints.replaying > 0 {
            checkpoints.replays_onto.get(origin)
        } else {
            self.streams.have_of(origin)
        }
    }

    fn all_merged_everywhere(&self) -> Seen {
        if self.checkpoints.replaying > 0 {
            self.checkpoints.replays_onto.clone()
        } else {
            self.streams.have()
        }
    }
}

impl<O: Object> Slot<O> {
    pub fn has_retired(&self) -> bool {
        self.seen().retirements() > 0
    }

    /// Adds dots and baselines that the object has merged, and lets go of those that the shard now remembers.
    pub fn remember(&mut self, replica: &Replica, dots: &Seen, baselines: &[BaselineId]) {
        let mut old = self.unspoken.take().unwrap_or_default();
        if replica.damage.is_provisional(&self.key) {
            // The shard's `have` does not hold for it, so it must remember all by itself.
            let baselines = std::mem::take(&mut old.baselines).into_iter().chain(baselines.iter().copied());
            baselines
                .filter_map(|id| replica.baselines.get(id))
                .chain([dots])
                .for_each(|it| _ = old.dots.join(it));
            old.dots.retain(|dot| dot.is_edit() && !self.seen().has(dot));
            return self.unspoken = (!old.dots.is_empty()).then_some(old);
        }
        let is_unspoken = |dot: &Dot| {
            dot.is_edit() && !self.seen().has(*dot) && dot.number > replica.merged_everywhere(dot.origin)
        };
        let added = baselines.iter().filter(|id| !old.baselines.contains(id));
        let new = Unspoken {
            dots: old.dots.iter().chain(dots.iter()).filter(is_unspoken).collect(),
            baselines: old
                .baselines
                .iter()
                .chain(added)
                .copied()
                .filter(|id| replica.baselines.is_needed(*id))
                .collect(),
        };
        self.unspoken = (!new.dots.is_empty() || !new.baselines.is_empty()).then(|| Box::new(new));
    }
}

impl<O: Object> Visit<'_, O> {
    /// Whether the object has merged the dot, leaving aside what the shard's streams have counted.
    pub fn has_merged(&self, dot: Dot) -> bool {
        let is_unspoken = || self.unspoken().any(|dots| dots.has(dot));
        self.slot.seen().has(dot) || self.slot.object.has_retired(dot).unwrap_or_else(is_unspoken)
    }

    /// The object lacks none of the origin's edits up to this number, leaving aside what the shard's streams have counted.
    pub fn merged_through(&self, origin: Origin) -> u64 {
        self.unspoken().map(|dots| dots.get(origin)).fold(self.slot.seen().get(origin), u64::max)
    }

    fn unspoken(&self) -> impl Iterator<Item = &Seen> {
        self.slot.unspoken.iter().flat_map(|unspoken| {
            unspoken.baselines.iter().filter_map(|id| self.replica.baselines.get(*id)).chain([&unspoken.dots])
        })
    }

    pub fn has(&self, dot: Dot) -> bool {
        // Only an origin's earliest dots are ever retired. A later one that `have` counts was lost with its disk.
        let latest = self.slot.seen().get(dot.origin);
        if latest > 0 {
            return dot.number <= latest;
        }
        self.has_merged(dot)
            || self.slot.has_retired()
                && self.slot.object.has_retired(dot).is_none()
                && dot.number <= self.replica.merged_everywhere(dot.origin)
                && !self.replica.damage.is_provisional(&self.slot.key)
    }

    /// For a dot in a token. One that may be lost must not pass for retired, unless the object itself has recorded that.
    /// A note of loss spans all that the object's vector lacked, and so its retired edits too.
    pub fn can_show(&self, dot: Dot) -> bool {
        self.slot.seen().has(dot)
            || self.slot.seen().get(dot.origin) == 0 && self.slot.object.has_retired(dot) == Some(true)
            || self.has(dot) && !self.replica.losses.may_include(&self.slot.key, dot)
    }

    /// A replica that has yet to learn of the token's epoch may hold turns that were given up.
    pub fn covers_session(&self, session: &Token) -> bool {
        self.can_show_all(&session.frontier)
            && self.replica.is_in_epoch_of(self.slot.head.turn, session)
            && !self.awaits_epoch_for(session)
            && !self.slot.object.has_skipped_retirement(&session.frontier.seen)
    }

    pub fn can_show_all(&self, frontier: &Frontier) -> bool {
        self.slot.head.turn >= frontier.turn
            && frontier.seen.iter().all(|dot| self.can_show(dot))
            && !self.lacks_found_edit_of(&frontier.seen)
    }

    /// Whether `seen` names an edit that was lost here and has turned up elsewhere. The shard's `have` counts it, so it would
    /// pass for retired. But `seen` names it after all of this object's retirements, so only the peers together can show that.
    fn lacks_found_edit_of(&self, seen: &Seen) -> bool {
        let (losses, others) = (&self.replica.losses, self.replica.tenancy.others());
        !self.slot.seen().covers(seen)
            && !losses.is_empty()
            && seen.retirements() >= self.slot.seen().retirements()
            && seen.iter().any(|dot| !self.slot.seen().has(dot) && losses.has_turned_up(&self.slot.key, dot))
            && !self.slot.busy.as_ref().is_some_and(|busy| busy.fetching.answered().covers(others))
    }

    /// The shard's `have`, unless the object has lost some of that.
    fn merged_with_shard(&self) -> Seen {
        if self.replica.damage.is_provisional(&self.slot.key) {
            Seen::default()
        } else {
            self.replica.all_merged_everywhere()
        }
    }

    pub fn has_all(&self, seen: &Seen) -> bool {
        seen.iter().all(|dot| self.has(dot)) && !self.lacks_found_edit_of(seen)
    }

    pub fn covers(&self, frontier: &Frontier) -> bool {
        self.slot.head.turn >= frontier.turn && self.has_all(&frontier.seen)
    }

    /// Covers every dot that the object has retired, and none that it lacks.
    pub fn retired(&self) -> Seen {
        if !self.slot.has_retired() {
            return Seen::default();
        }
        let mut retired = self.merged_with_shard();
        self.unspoken().for_each(|dots| _ = retired.join(dots));
        // A source's `have` also counts edits that its copy had lost. Of an origin that the object names, no later dot is retired.
        if self.replica.damage.is_provisional(&self.slot.key) {
            let named = retired.meet(self.slot.seen());
            retired.retain(|dot| self.slot.seen().get(dot.origin) == 0);
            retired.join(&named);
        }
        retired
    }

    /// The same for a peer, in a few bytes.
    pub fn retired_for_peer(&mut self) -> Unspoken {
        if !self.slot.has_retired() {
            return Unspoken::default();
        }
        let (have, most) = (self.merged_with_shard(), self.cx.settings.limits.spelled_origins);
        let (baseline, dots) = self.replica.baselines.abbreviate(have, most);
        let mut retired = Unspoken { dots, baselines: baseline.into_iter().collect() };
        if let Some(unspoken) = &self.slot.unspoken {
            retired.dots.join(&unspoken.dots);
            retired.baselines.extend(
                unspoken.baselines.iter().copied().filter(|id| self.replica.baselines.is_needed(*id)),
            );
        }
        retired
    }

    /// Replaces a session's retired dots by the turn and the retirement that stand for them.
    pub fn shorten(&self, token: &mut Token) {
        let is_retired = |dot: Dot| !self.slot.seen().has(dot) && self.can_show(dot);
        if self.slot.has_retired()
            && token.frontier.seen.iter().any(is_retired)
            && !self.slot.object.has_skipped_retirement(&token.frontier.seen)
        {
            let retirement = Dot { origin: Origin::RETIRED, number: self.slot.seen().retirements() };
            let retired = Frontier { turn: self.lasting_turn(), seen: Seen::from_iter([retirement]) };
            self.note_epoch(token, &retired);
            token.frontier.seen.retain(|dot| !is_retired(dot));
            token.frontier.join(&retired);
        }
    }
}

/// The peer's copy had lost the second edit, which its shard went on counting. Another replica has it.
#[test]
fn an_object_under_repair_takes_an_edit_that_its_source_had_lost() {
    use trellis_mesh::NodeId;

    use crate::rig::{ME, Rig, edits};
    let [first, second] = [1, 2].map(|number| edits(NodeId(1), number).iter().next().unwrap());
    let mut rig = Rig::new(crate::Tenant::founder(ME));
    rig.visit().doubt(false);
    rig.slot.object.retire(&Seen::default(), false);
    rig.slot.object.apply(first, &Seen::default(), &[]).unwrap();
    rig.slot.remember(&rig.shard.replica, &edits(NodeId(1), 2), &[]);

    let (mut fuller, mut delta) = (rig.slot.object.clone(), Vec::new());
    fuller.apply(second, &edits(NodeId(1), 1), &[]).unwrap();
    fuller.unagreed(&mut delta);
    let retired = rig.visit().retired();
    rig.slot.object.merge(&delta, &retired).unwrap();
    assert!(rig.visit().has(second), "it neither has the edit nor takes it");
}

#[test]
fn an_edit_that_has_turned_up_elsewhere_does_not_pass_for_retired() {
    use trellis_mesh::NodeId;

    use crate::recovery::losses::Span;
    use crate::rig::{ME, Rig, edits, key};
    let mut rig = Rig::new(crate::Tenant::founder(ME));
    let lost = edits(NodeId(1), 2);
    rig.slot.object.retire(&Seen::default(), false);
    rig.slot.remember(&rig.shard.replica, &lost, &[]);
    let mut session = Frontier { turn: 0, seen: lost.clone() };
    session.seen.join(rig.slot.seen());
    assert!(rig.visit().covers_session(&session.clone().into()));

    rig.replica().losses.note_lost(1, &key(), lost.iter().filter_map(|last| Span::between(0, last)));
    assert!(rig.replica().losses.note_present(2, &key(), &lost));
    assert!(!rig.visit().covers_session(&session.clone().into()) && !rig.visit().has_all(&session.seen));

    assert!(rig.replica().is_refilling());
    rig.visit().on_news_of_losses();
    assert!(rig.replica().damage.is_provisional(&key()), "no refill would bring the edit");
}

/// Catches `trust-have-for-retired`.
#[test]
fn an_edit_that_the_shard_counts_by_mistake_does_not_pass_for_retired() {
    use trellis_lattice::Point;
    use trellis_mesh::NodeId;

    use crate::rig::{ME, Rig, change_that_adds, edits};
    let dot = |node, number| edits(NodeId(node), number).iter().next().unwrap();
    let (retired, missed) = (dot(1, 1), [dot(1, 2), dot(2, 1)]);
    for is_a_peers_mistake in [false, true] {
        let mut rig = Rig::new(crate::Tenant::founder(ME));
        rig.slot.object.apply(retired, &Seen::NONE, &[]).unwrap();
        let (delta, _) = rig.visit().unagreed();
        rig.slot.object.agree(&delta).unwrap();
        rig.slot.object.retire(&edits(NodeId(1), 1), true);
        let mut peers = rig.slot.object.clone();
        peers.apply(missed[0], &Seen::NONE, &change_that_adds("milk")).unwrap();
        peers.apply(missed[1], &Seen::NONE, &change_that_adds("eggs")).unwrap();

        let counted = Seen::from_iter(missed);
        match is_a_peers_mistake {
            true => rig.slot.remember(&rig.shard.replica, &counted, &[]),
            false => rig.replica().resume_streams(&counted),
        }
        assert!(rig.visit().has(retired));
        assert_eq!(missed.map(|it| rig.visit().has(it)), [false; 2], "a claim would run without them");

        let (delta, retired) = (rig.cx.bytes(|out| peers.unagreed(out)), rig.visit().retired());
        rig.slot.object.merge(&delta, &retired).unwrap();
        let [own, theirs] =
            [&rig.slot.object, &peers].map(|it| rig.cx.bytes(|out| it.view(Point::Merged, out)));
        assert_eq!(own, theirs, "no fetch would bring them");
    }
}

#[test]
fn a_note_of_loss_does_not_take_an_edit_that_the_object_has_recorded_as_retired() {
    assert_eq!(shown_beside_a_note_of_loss(true), [true, false]);
}

#[test]
#[should_panic(expected = "left: [false, false]")]
fn known_issue_a_note_of_loss_does_not_take_an_edit_that_was_retired_before_format_6() {
    assert_eq!(shown_beside_a_note_of_loss(false), [true, false]);
}

/// Whether a token may name a retired edit, and a lost one. The note spans both.
#[cfg(test)]
fn shown_beside_a_note_of_loss(is_of_format_6: bool) -> [bool; 2] {
    use trellis_mesh::NodeId;

    use crate::recovery::losses::Span;
    use crate::rig::{ME, Rig, edits, key};
    let [retired, lost] = [1, 2].map(|number| edits(NodeId(1), number).iter().next().unwrap());
    let mut rig = Rig::new(crate::Tenant::founder(ME));
    rig.slot.object.apply(retired, &Seen::NONE, &[]).unwrap();
    let (delta, _) = rig.visit().unagreed();
    rig.slot.object.agree(&delta).unwrap();
    rig.slot.object.retire(&edits(NodeId(1), 1), is_of_format_6);
    rig.slot.remember(&rig.shard.replica, &edits(NodeId(1), 2), &[]);

    rig.replica().losses.note_lost(1, &key(), Span::between(0, lost).into_iter());
    [retired, lost].map(|it| rig.visit().can_show(it))
}
