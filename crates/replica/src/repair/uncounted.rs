//! Rows that have outlived the record of how far their shard had come.
//!
//! Replicas copy from each other only what their progress shows to be lacking. If rot takes every base, no progress counts the
//! rows that survive. An empty disk would then pass for level, and show their lists as empty for good.
//!
//! So a replica that has lost its base is not filled until it has touched each object that has more than its progress counts.
//! That is next to none if some peer had a base.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use trellis_lattice::{Dot, Key, Object, Origin, Seen};

use super::remains::Remains;
use super::{RepairResult, RepairWork};
use crate::ShardId;
use crate::host::context::Context;
use crate::object::slot::{Head, decode_row};
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::replica::Replica;
use crate::shard::Shard;
use crate::spread::listing::Mark;
use crate::store::{Store, Table};

const MAX_TOUCHED_AT_ONCE: usize = 256;

#[derive(Default)]
pub enum Recount {
    #[default]
    NotBegun,
    Wanted,
    /// By this origin. A replica draws another when it finds damage or begins a new life.
    Scanning(Origin),
    Touching {
        waiting: Vec<Key>,
        in_hand: BTreeSet<Key>,
    },
    Done,
}

pub struct FindUncounted {
    origin: Origin,
    counted: Mark,
    found: BTreeSet<Key>,
}

fn exceeds(head: &Head, seen: &Seen, counted: &Mark) -> bool {
    head.least_index() > counted.index || seen.iter().filter(Dot::is_edit).any(|dot| !counted.have.has(dot))
}

impl FindUncounted {
    pub(super) fn run<S: Store>(self, remains: &mut Remains<S>) -> Result<RepairResult, S::Error> {
        let Self { origin, counted, mut found } = self;
        remains.scan(Table::Objects, remains.keys(&[], None), &mut |key, row| {
            if decode_row(row).is_ok_and(|((head, seen), _)| exceeds(&head, &seen, &counted)) {
                found.extend(Key::from_bytes(&key[size_of::<ShardId>()..]));
            }
            ControlFlow::Continue(())
        })?;
        Ok(RepairResult::Uncounted(origin, found.into_iter().collect()))
    }
}

impl Replica {
    /// Whether its progress counts all that its rows have. If that is not known, it sets out to make it so.
    pub fn counts_its_rows(&mut self) -> bool {
        match self.standing.recount {
            _ if !self.checkpoints.was_base_lost => return true,
            Recount::Done => return true,
            Recount::NotBegun => self.standing.recount = Recount::Wanted,
            _ => {}
        }
        false
    }

    pub(super) fn on_uncounted(&mut self, origin: Origin, waiting: Vec<Key>) {
        if matches!(self.standing.recount, Recount::Scanning(by) if by == origin) {
            self.standing.recount = Recount::Touching { waiting, in_hand: BTreeSet::new() };
        }
    }
}

impl<O: Object> Shard<O> {
    pub(super) fn tick_recount(&mut self, cx: &mut Context) {
        let replica = &mut self.replica;
        match &mut replica.standing.recount {
            // Memory goes first: whatever has left it before is in the store.
            Recount::Wanted if replica.checkpoints.replaying == 0 => {
                // A Raft log that has begun again has new entries at the old indexes, so only a catch-up's index tells.
                let counted = Mark { index: replica.sources.copied, ..replica.mark() };
                let cached = self.cache.slots.values().filter(|it| exceeds(&it.head, it.seen(), &counted));
                let (origin, found) = (replica.origin, cached.map(|it| it.key.clone()).collect());
                replica.standing.recount = Recount::Scanning(origin);
                replica.run_repair(cx, RepairWork::FindUncounted(FindUncounted { origin, counted, found }));
            }
            Recount::Touching { waiting, in_hand } if in_hand.is_empty() => {
                if waiting.is_empty() {
                    replica.standing.recount = Recount::Done;
                } else if cx.can_write() && cx.can_load() {
                    in_hand.extend(waiting.drain(waiting.len().saturating_sub(MAX_TOUCHED_AT_ONCE)..));
                    replica.tasks.extend(in_hand.iter().map(|key| (key.clone(), Task::Recount)));
                }
            }
            _ => {}
        }
    }
}

impl<O: Object> Visit<'_, O> {
    /// A provisional object is left to its repair. That gets it from a peer which counts it, or touches it after an accepted loss.
    pub fn recount(&mut self) {
        if let Recount::Touching { in_hand, .. } = &mut self.replica.standing.recount
            && in_hand.remove(&self.slot.key)
            && !self.replica.damage.is_provisional(&self.slot.key)
        {
            self.touch();
        }
    }
}
