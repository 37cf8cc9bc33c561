//! What an object has seen and no longer says.
//!
//! Once an object has retired an origin, its version vector is silent about it, yet an old token, change or
//! disk may still name that origin's dots. They must count as seen, or a session would wait for ever and
//! removed items would come back. The shard's `have` remembers them: it says how much of each origin is
//! merged into every object. What `have` does not cover yet is kept in the object's slot, and in its row.
//!
//! So a retired dot is always covered by one of the two, whatever the peers have or lose.

use trellis_lattice::{Dot, Object, Origin, Seen};

use super::slot::Slot;
use super::visit::Visit;
use crate::Frontier;
use crate::replica::Replica;

impl Replica {
    /// While the log is being replayed, the streams are ahead of the objects.
    fn merged_everywhere(&self, origin: Origin) -> u64 {
        let checkpoints = &self.checkpoints;
        if checkpoints.replaying > 0 {
            checkpoints.replays_onto.get(origin)
        } else {
            self.streams.have_of(origin)
        }
    }
}

impl<O: Object> Slot<O> {
    pub fn has_retired(&self) -> bool {
        self.seen().retirements() > 0
    }

    /// Whether the object has merged the dot, going by the slot alone.
    pub fn has(&self, dot: Dot) -> bool {
        self.seen().has(dot) || self.unspoken.as_ref().is_some_and(|unspoken| unspoken.has(dot))
    }

    /// Adds dots that the object has merged, and lets go of those that the shard now remembers.
    pub fn remember(&mut self, replica: &Replica, dots: &Seen) {
        let mut unspoken = self.unspoken.take().map_or_else(Seen::default, |unspoken| *unspoken);
        unspoken.join(dots);
        unspoken.retain(|dot| dot.is_edit() && dot.number > replica.merged_everywhere(dot.origin));
        self.unspoken = (!unspoken.is_empty()).then(|| Box::new(unspoken.iter().collect()));
    }
}

impl<O: Object> Visit<'_, O> {
    pub fn has(&self, dot: Dot) -> bool {
        self.slot.has(dot)
            || self.slot.has_retired() && dot.number <= self.replica.merged_everywhere(dot.origin)
    }

    pub fn has_all(&self, seen: &Seen) -> bool {
        seen.iter().all(|dot| self.has(dot))
    }

    pub fn covers(&self, frontier: &Frontier) -> bool {
        self.slot.head.turn >= frontier.turn && self.has_all(&frontier.seen)
    }

    /// Covers every dot that the object has retired, and none that it lacks.
    pub fn retired(&self) -> Seen {
        if !self.slot.has_retired() {
            return Seen::default();
        }
        let merged = |dot: Dot| Dot { number: self.replica.merged_everywhere(dot.origin), ..dot };
        let unspoken = self.slot.unspoken.iter().flat_map(|unspoken| unspoken.iter());
        self.replica.streams.have().iter().map(merged).chain(unspoken).collect()
    }

    /// Replaces a session's retired dots by the turn and the retirement that stand for them.
    pub fn shorten(&self, session: &mut Frontier) {
        let is_retired = |dot: Dot| !self.slot.seen().has(dot) && self.has(dot);
        if self.slot.has_retired() && session.seen.iter().any(is_retired) {
            session.seen.retain(|dot| !is_retired(dot));
            session.seen.add(Dot { origin: Origin::RETIRED, number: self.slot.seen().retirements() });
            session.turn = session.turn.max(self.slot.head.turn);
        }
    }
}
