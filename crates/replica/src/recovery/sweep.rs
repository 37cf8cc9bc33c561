//! Visiting each of a shard's objects that has gone beyond a mark, be it in memory or in the store.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use rand::Rng;
use trellis_lattice::{Dot, Key, Object, Seen};

use super::remains::Remains;
use super::{RepairResult, RepairWork};
use crate::ShardId;
use crate::catch_up::listing::Mark;
use crate::host::context::Context;
use crate::object::slot::{Head, decode_row};
use crate::shard::Shard;
use crate::store::{Store, Table};

const MAX_VISITED_AT_ONCE: usize = 256;

pub struct Sweep {
    /// The number of the job that reads the store, until that has ended.
    scan: Option<u64>,
    waiting: Vec<Key>,
    in_hand: BTreeSet<Key>,
}

impl Sweep {
    pub fn on_scanned(&mut self, scan: u64, keys: &[Key]) {
        if self.scan.take_if(|own| *own == scan).is_some() {
            self.waiting = keys.to_vec();
        }
    }

    /// The objects to visit now.
    pub fn next(&mut self, cx: &Context) -> Vec<Key> {
        let may_go_on = self.in_hand.is_empty() && cx.can_write() && cx.can_load();
        let count = if may_go_on { MAX_VISITED_AT_ONCE } else { 0 };
        let keys = self.waiting.split_off(self.waiting.len().saturating_sub(count));
        self.in_hand.extend(keys.iter().cloned());
        keys
    }

    /// Says whether that visit was awaited.
    pub fn note_visit(&mut self, key: &Key) -> bool {
        self.in_hand.remove(key)
    }

    pub fn is_done(&self) -> bool {
        self.scan.is_none() && self.waiting.is_empty() && self.in_hand.is_empty()
    }
}

pub struct Scan {
    number: u64,
    mark: Mark,
    found: BTreeSet<Key>,
}

pub fn exceeds(head: &Head, seen: &Seen, mark: &Mark) -> bool {
    head.least_index() > mark.index || seen.iter().filter(Dot::is_edit).any(|dot| !mark.have.has(dot))
}

impl Scan {
    pub fn run<S: Store>(self, remains: &mut Remains<S>) -> Result<RepairResult, S::Error> {
        let Self { number, mark, mut found } = self;
        remains.scan(Table::Objects, remains.keys(&[], None), &mut |key, row| {
            if decode_row(row).is_ok_and(|((head, seen), _)| exceeds(&head, &seen, &mark)) {
                found.extend(Key::from_bytes(&key[size_of::<ShardId>()..]));
            }
            ControlFlow::Continue(())
        })?;
        Ok(RepairResult::Swept(number, found.into_iter().collect()))
    }
}

impl<O: Object> Shard<O> {
    /// Memory goes first: whatever has left it before is in the store.
    pub(super) fn begin_sweep(&mut self, cx: &mut Context, mark: Mark) -> Sweep {
        let cached = self.cache.slots.values().filter(|it| exceeds(&it.head, it.seen(), &mark));
        let (number, found) = (cx.rng.random(), cached.map(|it| it.key.clone()).collect());
        self.replica.run_repair(cx, RepairWork::Sweep(Scan { number, mark, found }));
        Sweep { scan: Some(number), waiting: Vec::new(), in_hand: BTreeSet::new() }
    }
}
