//! Limits how many clusters run at once, and passes a sound one on to a test that is waiting.
//!
//! A cluster is kept only for a test that already waits, so none is left when the last test ends.

use std::sync::{Condvar, Mutex};

use trellis_demo::LocalCluster;

const CORES_PER_TWO_CLUSTERS: usize = 7;

struct Pool {
    seated: usize,
    waiting: usize,
    spare: Vec<LocalCluster>,
}

static POOL: Mutex<Pool> = Mutex::new(Pool { seated: 0, waiting: 0, spare: Vec::new() });
static SEAT_FREED: Condvar = Condvar::new();

/// The right to run one cluster.
pub struct Seat {
    /// Left by the last test, or for the next.
    pub(super) cluster: Option<LocalCluster>,
}

impl Seat {
    /// For a test that starts its processes itself.
    pub fn empty() -> Self {
        let mut seat = Self::take();
        seat.cluster = None;
        seat
    }

    pub(super) fn take() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let seats = (2 * cores / CORES_PER_TWO_CLUSTERS).max(1);
        let mut pool = POOL.lock().unwrap();
        pool.waiting += 1;
        pool = SEAT_FREED.wait_while(pool, |pool| pool.seated == seats).unwrap();
        pool.waiting -= 1;
        pool.seated += 1;
        Self { cluster: pool.spare.pop() }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut pool = POOL.lock().unwrap();
        pool.seated -= 1;
        if pool.waiting > pool.spare.len() {
            pool.spare.extend(self.cluster.take());
        }
        SEAT_FREED.notify_one();
    }
}
