//! Ending claims when their time is up.
//!
//! No replica ends one by its own clock, since two would then disagree on who holds the item. The leader puts its time
//! in an entry, and every replica ends what is due by that time, as a step with a position of its own. So a wrong clock
//! moves that step, and cannot make two holders.
//!
//! But a claim that ends early is won again. So its time counts from the latest that it may be by the vote of the regions,
//! and is up by the [earliest](crate::host::passed_time). While most clocks are right, the rest can only make it late.
//!
//! An object with a deadline may be on disk, and any replica may come to lead. So each keeps every object's first deadline
//! in [`Replica::deadlines`]. A visit brings that up to date, and a checkpoint stores it with the objects.

use trellis_format::FORMAT_5;
use trellis_lattice::{Object, is_timed};

use crate::claims::operation::Operation;
use crate::host::context::Context;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::replica::Replica;

/// In format 4 only the stamp can carry a later start. One that a fast clock has raised keeps its list ahead until that time.
const MAX_RAISE_OF_STAMP_MICROS: u64 = 60_000_000;
const MAX_A_TICK: usize = 256;
/// Longer than a quiescent shard sleeps.
const WAKE_AHEAD_MICROS: u64 = 6_000_000;

impl Replica {
    pub fn has_deadline_soon(&self, cx: &Context) -> bool {
        self.deadlines.first().is_some_and(|it| it <= cx.passed_micros() + WAKE_AHEAD_MICROS)
            && self.group.leading_term().is_some()
    }

    /// Only at the leader.
    pub fn tick_deadlines(&mut self, cx: &Context) {
        if self.deadlines.first().is_some() && cx.can_load() {
            self.tasks.extend(
                self.deadlines
                    .due(cx.passed_micros())
                    .take(MAX_A_TICK)
                    .map(|key| (key.clone(), Task::Expire)),
            );
        }
    }
}

impl<O: Object> Visit<'_, O> {
    /// The operation as the leader proposes it. None for a timed claim until a majority's clocks have been heard.
    pub(super) fn with_start_time(&self, offered: &Operation) -> Option<Operation> {
        let mut operation = offered.clone();
        if offered.step.as_ref().is_some_and(|step| is_timed(&self.slot.key, step)) {
            let latest = self.cx.latest_micros()?;
            if self.cx.format() >= FORMAT_5 {
                operation.doubts.latest_time = latest;
            } else if latest < operation.time.saturating_add(MAX_RAISE_OF_STAMP_MICROS) {
                operation.time = operation.time.max(latest);
            }
        }
        Some(operation)
    }

    /// The time for an entry made here, if anything is due by it.
    pub(super) fn expiry_time(&self) -> Option<u64> {
        let deadline = self.slot.object.deadline()?;
        Some(self.cx.passed_micros()).filter(|now| deadline <= *now)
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

/// See `journal/bugs/deadlines-outgrow-memory.md`.
#[test]
#[should_panic(expected = "deadlines are in memory")]
fn known_issue_every_timed_claim_of_a_stored_list_takes_memory() {
    use trellis_lattice::Key;

    use crate::disk::checkpoint::{Base, State};

    const DAY_MICROS: u64 = 86_400_000_000;
    let mut rig = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME));
    rig.cx.settings.cache_bytes = 1 << 20;
    let deadlines = (0..100_000).map(|n| (DAY_MICROS, Key::new('l', &n.to_string()))).collect();
    let state = Some(State { deadlines, lives: rig.replica().lives.all().to_vec(), ..State::default() });
    let base = Base { state, ..Base::tombstone(rig.replica().id, 1, Default::default()) };
    rig.shard.replica.restore(&mut rig.cx, base).unwrap();
    let kept = rig.replica().deadlines.iter().count();
    assert!(kept * size_of::<(u64, Key)>() < rig.cx.settings.cache_bytes, "{kept} deadlines are in memory");
}
