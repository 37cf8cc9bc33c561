//! What a household's requests may add to the disk.
//!
//! Charging each write would stop a busy list, which writes without end and yet stays small. Charging for the change
//! in size would need a refund whenever garbage is collected, which is later and on behalf of nobody. So a household
//! pays for its writes to a list until it has paid for the whole of that list, and again whenever the list outgrows that.

use std::hash::{BuildHasher, Hash};
use std::sync::Mutex;
use std::time::Duration;

use foldhash::fast::FixedState;

use super::{Bucket, cost};

const DAY: Duration = Duration::from_secs(24 * 3600);
/// Any other list or outcome is paid for anew.
const REMEMBERED: usize = 32;

/// Times are uptimes.
pub struct Growth {
    bytes: Bucket,
    lists: Paid,
    outcomes: Paid,
}

/// Hashes, each with what has been paid for it. The last was asked for last.
#[derive(Default)]
struct Paid(Mutex<Vec<(u64, usize)>>);

impl Paid {
    /// `price` is told what has been paid so far, if anything.
    fn try_pay(
        &self,
        from: &Bucket,
        hash: u64,
        price: impl FnOnce(Option<usize>) -> usize,
        now: Duration,
    ) -> bool {
        let all = &mut *self.0.lock().expect("a panic ends the process");
        let at = all.iter().rposition(|(known, _)| *known == hash);
        let paid = at.map(|at| all[at].1);
        let price = price(paid);
        if price > 0 && !from.try_charge(price as u64, now) {
            return false;
        }
        if let Some(at) = at.or((all.len() == REMEMBERED).then_some(0)) {
            all.remove(at);
        }
        all.push((hash, paid.unwrap_or(0) + price));
        true
    }
}

impl Growth {
    pub fn new(bytes_per_day: u64) -> Self {
        let bytes = Bucket::new((bytes_per_day / DAY.as_secs()).max(1), DAY);
        Self { bytes, lists: Paid::default(), outcomes: Paid::default() }
    }

    /// For a request that may add `bytes` to a list that has `size`. That is unknown until the list is in memory.
    pub fn try_write(&self, list: u64, size: Option<usize>, bytes: usize, now: Duration) -> bool {
        let price = |paid| match (paid, size) {
            (None, _) => cost::STORED_LIST_BYTES + bytes,
            (Some(paid), Some(size)) if size + bytes <= paid => 0,
            _ => bytes,
        };
        self.lists.try_pay(&self.bytes, list, price, now)
    }

    /// For an outcome that is kept for longer than usual. However often it is asked for, it is stored and paid for once.
    pub fn try_keep(&self, what: impl Hash, bytes: usize, now: Duration) -> bool {
        let price = |paid: Option<usize>| bytes.saturating_sub(paid.unwrap_or(0));
        self.outcomes.try_pay(&self.bytes, FixedState::default().hash_one(what), price, now)
    }

    pub fn owes_nothing(&self, now: Duration) -> bool {
        self.bytes.is_full(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALLOWANCE: usize = 10 * 86_400;
    const WRITE: usize = 100;

    /// How many of a million writes pass at one moment, given the list and its size for each.
    fn passed(growth: &Growth, now: Duration, write: impl Fn(usize) -> (usize, usize)) -> usize {
        let passes = |(list, size): &(usize, usize)| growth.try_write(*list as u64, Some(*size), WRITE, now);
        (0..1_000_000).map(write).filter(passes).count()
    }

    #[test]
    fn new_lists_and_new_items_stop_at_a_days_allowance() {
        let growth = Growth::new(ALLOWANCE as u64);
        let new_lists = passed(&growth, DAY, |number| (number, 0));
        assert_eq!(new_lists, ALLOWANCE / (cost::STORED_LIST_BYTES + WRITE) + 1);
        let new_items = passed(&growth, 3 * DAY, |number| (0, number * WRITE));
        assert!(new_items.abs_diff(ALLOWANCE / WRITE) < 10, "{new_items}");
        assert!(growth.lists.0.lock().unwrap().len() <= REMEMBERED);
    }

    #[test]
    fn a_busy_list_that_stays_small_is_never_stopped_even_when_the_allowance_is_gone() {
        let growth = Growth::new(ALLOWANCE as u64);
        let busy = |number| (0, number % 1000 * WRITE);
        assert_eq!(passed(&growth, DAY, busy), 1_000_000);
        assert!(passed(&growth, DAY, |number| (1, number * WRITE)) < 1_000_000);
        assert_eq!(passed(&growth, DAY, busy), 1_000_000);
    }
}
