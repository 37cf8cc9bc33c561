//! Times at which an object must be looked at, where the next tick would be too late.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::time::Duration;

use trellis_lattice::Key;

use crate::ShardId;

/// None is ever cancelled: a look that finds nothing waiting costs less.
#[derive(Default)]
pub struct Alarms(BinaryHeap<Reverse<(Duration, ShardId, Key)>>);

impl Alarms {
    pub fn set(&mut self, at: Duration, shard: ShardId, key: Key) {
        self.0.push(Reverse((at, shard, key)));
    }

    pub fn next(&self) -> Duration {
        self.0.peek().map_or(Duration::MAX, |Reverse((at, ..))| *at)
    }

    pub fn take_due(&mut self, now: Duration) -> Option<(ShardId, Key)> {
        let Reverse((_, shard, key)) = self.0.peek_mut().filter(|it| it.0.0 <= now).map(PeekMut::pop)?;
        Some((shard, key))
    }
}
