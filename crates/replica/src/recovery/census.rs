//! Showing that a lost row had none of the edits that only this replica had.
//!
//! The log [names the objects of such edits](super::unspread_edits), but only so many, and it may be damaged too. Any lost row may have
//! had the others. But each dot is of one object. So before a repair reports a loss, it looks for those dots in the rows that are left.
//!
//! An edit that has been agreed, or that is in a very long list, is found only if it is its origin's last there.

use std::collections::BTreeSet;

use trellis_lattice::{Dot, Object, Seen, changes_of_delta};

use super::sweep::Sweep;
use crate::catch_up::listing::Mark;
use crate::host::context::Context;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::shard::Shard;

/// It holds for one [case](super::Case), since new damage may take what it has found.
#[derive(Default)]
pub struct Census {
    /// Of each origin that is in doubt, it looks for the dots after this one.
    after: Vec<Dot>,
    pub sweep: Option<Box<Sweep>>,
    found: BTreeSet<Dot>,
    is_done: bool,
}

impl Census {
    pub fn has_found(&self, dot: Dot) -> bool {
        self.found.contains(&dot)
    }

    /// Whether it has looked for all of that origin's later dots. If not, it will.
    pub fn has_looked_after(&mut self, dot: Dot) -> bool {
        if !self.after.iter().any(|it| it.origin == dot.origin && it.number <= dot.number) {
            self.after.retain(|it| it.origin != dot.origin);
            self.after.push(dot);
            (self.sweep, self.is_done) = (None, false);
        }
        self.is_done
    }
}

impl<O: Object> Shard<O> {
    pub(super) fn tick_census(&mut self, cx: &mut Context) {
        let (damage, tasks) = (&mut self.replica.damage, &mut self.replica.tasks);
        match &mut damage.census.sweep {
            _ if damage.census.is_done || damage.census.after.is_empty() => {}
            Some(sweep) if sweep.is_done() => {
                damage.census.is_done = true;
                tasks.extend(damage.objects.keys().map(|key| (key.clone(), Task::Repair)));
            }
            Some(sweep) => tasks.extend(sweep.next(cx).into_iter().map(|key| (key, Task::Census))),
            None => {
                let lowered =
                    |dot: Dot| *damage.census.after.iter().find(|it| it.origin == dot.origin).unwrap_or(&dot);
                let have = Seen::from_iter(
                    self.replica.streams.have().iter().map(lowered).filter(|it| it.number > 0),
                );
                let sweep = self.begin_sweep(cx, Mark { have, index: u64::MAX });
                self.replica.damage.census.sweep = Some(Box::new(sweep));
            }
        }
    }
}

impl<O: Object> Visit<'_, O> {
    pub fn take_census(&mut self) {
        let (slot, census) = (&*self.slot, &mut self.replica.damage.census);
        if census.sweep.as_mut().is_some_and(|it| it.note_visit(&slot.key)) {
            census.found.extend(slot.seen().iter());
            if !slot.is_long() {
                let changes = changes_of_delta(&self.cx.bytes(|out| slot.object.unagreed(out)), slot.seen());
                census.found.extend(changes.iter().flatten().map(|(dot, _)| *dot));
            }
        }
    }
}
