//! A bound on the long outcomes that a host has read from the store at one time.
//!
//! A receipt can have megabytes, and nobody knows its size when a request for it is admitted. So a search that would
//! read much stops short, and is made again when the host has room.

use std::time::Duration;

use trellis_lattice::Key;

use crate::RequestId;
use crate::host::context::REQUEST_LIFE;

/// How long a long outcome is kept for those who wait for it.
pub const KEPT_FOR: Duration = Duration::from_millis(20);
/// No further read begins while this much is under way or kept.
const MAX_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct LongReads(Vec<Read>);

struct Read {
    name: (Key, RequestId),
    bytes: usize,
    /// A result may never come back, if its shard leaves meanwhile.
    counts_until: Duration,
}

impl LongReads {
    pub fn try_begin(&mut self, key: &Key, id: RequestId, bytes: usize, now: Duration) -> bool {
        self.0.retain(|read| now < read.counts_until);
        let has_room = self.0.iter().map(|read| read.bytes).sum::<usize>() < MAX_BYTES;
        if has_room {
            self.0.push(Read { name: (key.clone(), id), bytes, counts_until: now + REQUEST_LIFE });
        }
        has_room
    }

    pub fn end(&mut self, key: &Key, id: RequestId, now: Duration) {
        for read in self.0.iter_mut().filter(|read| read.name.1 == id && read.name.0 == *key) {
            read.counts_until = read.counts_until.min(now + KEPT_FOR);
        }
    }
}
