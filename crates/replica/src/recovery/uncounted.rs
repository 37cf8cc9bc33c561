//! Rows that have outlived the record of how far their shard had come.
//!
//! Replicas copy from each other only what their progress shows to be lacking. If rot takes every base, no progress counts the
//! rows that survive. An empty disk would then pass for level, and show their lists as empty for good.
//!
//! So a replica that has lost its base is not filled until it has touched each object that has more than its progress counts.
//! That is next to none if some peer had a base.

use trellis_lattice::Object;

use super::sweep::{Sweep, exceeds};
use crate::catch_up::listing::Mark;
use crate::host::context::Context;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::replica::Replica;
use crate::shard::Shard;

#[derive(Default)]
pub struct Recount {
    is_wanted: bool,
    pub sweep: Option<Box<Sweep>>,
}

impl Replica {
    /// Whether its progress counts all that its rows have. If that is not known, it sets out to make it so.
    pub(super) fn counts_its_rows(&mut self) -> bool {
        let recount = &mut self.standing.recount;
        recount.is_wanted = self.checkpoints.was_base_lost;
        !recount.is_wanted || recount.sweep.as_ref().is_some_and(|it| it.is_done())
    }

    /// A Raft log that has begun again has new entries at the old indexes, so only a catch-up's index tells.
    fn counted(&self) -> Mark {
        Mark { index: self.sources.copied, ..self.mark() }
    }
}

impl<O: Object> Shard<O> {
    pub(super) fn tick_recount(&mut self, cx: &mut Context) {
        let replica = &mut self.replica;
        if let Some(sweep) = &mut replica.standing.recount.sweep {
            replica.tasks.extend(sweep.next(cx).into_iter().map(|key| (key, Task::Recount)));
        } else if replica.standing.recount.is_wanted && replica.checkpoints.replaying == 0 {
            let counted = replica.counted();
            self.replica.standing.recount.sweep = Some(Box::new(self.begin_sweep(cx, counted)));
        }
    }
}

impl<O: Object> Visit<'_, O> {
    /// Whether its shard's base was lost, and it has more than the progress since then counts.
    pub(super) fn is_uncounted(&self) -> bool {
        self.replica.checkpoints.was_base_lost
            && exceeds(&self.slot.head, self.slot.seen(), &self.replica.counted())
    }

    /// A provisional object is left to the end of its repair.
    pub fn recount(&mut self) {
        let (key, sweep) = (&self.slot.key, self.replica.standing.recount.sweep.as_mut());
        if sweep.is_some_and(|it| it.note_visit(key)) && !self.replica.damage.is_provisional(key) {
            self.touch();
        }
    }
}
