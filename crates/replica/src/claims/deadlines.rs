//! Ending claims when their time is up.
//!
//! No replica ends one by its own clock, since two would then disagree on who holds the item. The leader puts its time
//! in an entry, and every replica ends what is due by that time, as a step with a position of its own. So a wrong clock
//! moves that step, and cannot make two holders.
//!
//! An object with a deadline may be on disk, and any replica may come to lead. So each keeps every object's first deadline
//! in [`Replica::deadlines`]. A visit brings that up to date, and a checkpoint stores it with the objects.

use trellis_lattice::Object;

use crate::host::context::Context;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::replica::Replica;

const MAX_A_TICK: usize = 256;
/// Longer than a quiescent shard sleeps.
const WAKE_AHEAD_MICROS: u64 = 6_000_000;

impl Replica {
    pub fn has_deadline_soon(&self, cx: &Context) -> bool {
        self.deadlines.first().is_some_and(|it| it <= now(cx) + WAKE_AHEAD_MICROS)
            && self.group.leading_term().is_some()
    }

    /// Only at the leader.
    pub fn tick_deadlines(&mut self, cx: &Context) {
        if self.deadlines.first().is_some() && cx.can_load() {
            self.tasks
                .extend(self.deadlines.due(now(cx)).take(MAX_A_TICK).map(|key| (key.clone(), Task::Expire)));
        }
    }
}

fn now(cx: &Context) -> u64 {
    cx.expiry.stamp(&cx.clock)
}

impl<O: Object> Visit<'_, O> {
    /// The time for an entry made here, if anything is due by it.
    pub fn expiry_time(&self) -> Option<u64> {
        let deadline = self.slot.object.deadline()?;
        Some(now(self.cx)).filter(|now| deadline <= *now)
    }

    /// An entry that is in flight may end the claim. If not, a later tick comes back to it.
    pub fn start_expiring(&mut self) {
        if self.expiry_time().is_some()
            && self.last_turn() == self.slot.head.turn
            && let Some(leader) = self.leader_state()
        {
            leader.wants_entry = true;
        }
    }

    /// An earlier entry may have ended the claim since this one was made. It then takes no position.
    pub fn expire(&mut self, unix_micros: u64) {
        if self.slot.object.deadline().is_some_and(|deadline| deadline <= unix_micros) {
            self.slot.object.expire(unix_micros);
            self.record_for_nobody(unix_micros / 1000);
        }
    }
}
