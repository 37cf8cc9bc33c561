//! Which requests a worker refuses with `overloaded`, before they have cost anything much.
//!
//! The sign of overload is a queue that stays late; a burst or a hiccup drains by itself and refuses nobody.
//! The first to go are the requests of any list that takes an unfair share, so that a flood on one list is
//! over before its neighbours notice. Only if the queue is still late does everybody's excess go.

use std::collections::hash_map::Entry;
use std::time::Duration;

use foldhash::HashMap;
use trellis_api::Error;

use super::turnstile::Review;
use crate::errors;

/// A request that has queued for this long is late.
const LATE: Duration = Duration::from_millis(20);
/// For how long the queue must have been late before floods are shed, and before anything is.
const SHED_FLOODS_AFTER: Duration = Duration::from_millis(100);
const SHED_ALL_AFTER: Duration = Duration::from_millis(600);
/// The wait at which a queue is held in an overload. A shared machine can be slow for this long, and recover.
const TOO_LATE: Duration = Duration::from_millis(200);
/// After shedding a flood, a worker sheds the next without delay for this long.
const WARY_FOR: Duration = Duration::from_secs(1);
/// Of this many requests that are let in, one list may have `FAIR_SHARE`.
const WINDOW: usize = 2048;
const FAIR_SHARE: u32 = 64;

pub const MOST_UNDER_WAY: usize = 65_536;
/// The reads of watches have places of their own, since one that is passed on keeps its place while it waits.
pub const MOST_WATCHING: usize = 131_072;
/// What one list may have under way once half of all places are taken.
const FAIR_UNDER_WAY: u32 = 1024;

/// Tells a flooded list from its neighbours while there is not room for all. Lists go by their names' hashes.
#[derive(Default)]
pub struct Shares {
    granted: usize,
    by_list: HashMap<u64, u32>,
}

impl Shares {
    pub fn grant(&mut self, list: u64) -> bool {
        if self.granted == WINDOW {
            self.forget();
        }
        let share = self.by_list.entry(list).or_default();
        let is_fair = *share < FAIR_SHARE;
        if is_fair {
            *share += 1;
            self.granted += 1;
        }
        is_fair
    }

    pub fn forget(&mut self) {
        if std::mem::take(&mut self.granted) > 0 {
            self.by_list.clear();
        }
    }
}

#[derive(Default)]
pub struct Admission {
    pub review: Review,
    late_since: Option<Duration>,
    wary_until: Duration,
    shares: Shares,
    under_way: usize,
    under_way_by_list: HashMap<u64, u32>,
    watching: usize,
}

impl Admission {
    /// Whoever is admitted must be reported to [`Self::leave`]. Times are uptimes.
    pub fn admit(&mut self, list: u64, arrived: Duration, now: Duration) -> Result<(), Error> {
        self.judge_wait(list, now.saturating_sub(arrived), now)?;
        if self.under_way >= MOST_UNDER_WAY {
            return Err(errors::busy());
        }
        let of_list = self.under_way_by_list.entry(list).or_default();
        if self.under_way >= MOST_UNDER_WAY / 2 && *of_list >= FAIR_UNDER_WAY {
            return Err(flooded());
        }
        *of_list += 1;
        self.under_way += 1;
        Ok(())
    }

    pub fn leave(&mut self, list: u64) {
        self.under_way -= 1;
        if let Entry::Occupied(mut of_list) = self.under_way_by_list.entry(list) {
            *of_list.get_mut() -= 1;
            if *of_list.get() == 0 {
                of_list.remove();
            }
        }
    }

    /// For a read that awaits a change. It must be reported to [`Self::leave_watching`].
    pub fn admit_watching(&mut self, list: u64, arrived: Duration, now: Duration) -> Result<(), Error> {
        self.judge_wait(list, now.saturating_sub(arrived), now)?;
        if self.watching >= MOST_WATCHING {
            return Err(errors::busy());
        }
        self.watching += 1;
        Ok(())
    }

    pub fn leave_watching(&mut self) {
        self.watching -= 1;
    }

    /// After a burst, each request would look in another cold corner of the table.
    pub fn shrink(&mut self) {
        self.under_way_by_list.shrink_to(roomy(self.under_way_by_list.len()));
    }

    pub fn under_way(&self) -> usize {
        self.under_way
    }

    pub fn queue_ran_empty(&mut self) {
        self.late_since = None;
        self.shares.forget();
    }

    fn judge_wait(&mut self, list: u64, waited: Duration, now: Duration) -> Result<(), Error> {
        if waited < LATE {
            self.review.count(false, false);
            self.queue_ran_empty();
            return Ok(());
        }
        let late_for = now - *self.late_since.get_or_insert(now);
        if late_for < SHED_FLOODS_AFTER && now >= self.wary_until {
            return Ok(());
        }
        if !self.shares.grant(list) {
            self.wary_until = now + WARY_FOR;
            return Err(flooded());
        }
        let is_too_late = late_for >= SHED_ALL_AFTER && waited >= TOO_LATE;
        self.review.count(true, is_too_late);
        if is_too_late { Err(errors::busy()) } else { Ok(()) }
    }
}

/// The most room that a table of requests keeps, with this many in it.
pub fn roomy(used: usize) -> usize {
    256 + 4 * used
}

fn flooded() -> Error {
    errors::overloaded("this list gets more requests than its share of the node")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two seconds of a worker that serves a request in 10 µs and refuses one in 1 µs.
    /// Returns each request's list, and its wait if it was served.
    fn run(gap_micros: u64, list_of: impl Fn(u64) -> u64) -> Vec<(u64, Option<Duration>)> {
        let (mut admission, mut now) = (Admission::default(), Duration::ZERO);
        let serve = |number| {
            let (list, arrived) = (list_of(number), Duration::from_micros(number * gap_micros));
            now = now.max(arrived);
            let served = admission.admit(list, arrived, now).map(|()| admission.leave(list)).is_ok();
            now += Duration::from_micros(if served { 10 } else { 1 });
            (list, served.then_some(now - arrived))
        };
        (0..2_000_000 / gap_micros).map(serve).collect()
    }

    #[test]
    fn a_flooded_list_is_shed_and_its_neighbours_are_not() {
        let answers = run(3, |number| if number % 10 == 0 { number } else { 1 });
        assert!(answers.iter().any(|&(list, wait)| list == 1 && wait.is_none()));
        assert!(answers.iter().all(|&(list, wait)| list == 1 || wait.is_some()));
    }

    #[test]
    fn at_three_times_its_capacity_a_worker_serves_most_of_that_and_keeps_waits_short() {
        let waits: Vec<_> = run(3, |number| number).into_iter().filter_map(|(_, wait)| wait).collect();
        assert!(waits.len() > 150_000, "{}", waits.len());
        assert!(waits[waits.len() / 2..].iter().all(|&wait| wait < 2 * TOO_LATE));
    }

    #[test]
    fn the_queue_after_a_pause_is_served_whole() {
        let mut admission = Admission::default();
        let now = |number: u64| Duration::from_secs(1) + Duration::from_micros(number * 10);
        assert!((0..5000).all(|number| admission.admit(1, Duration::ZERO, now(number)).is_ok()));
    }

    #[test]
    fn a_list_whose_requests_never_end_leaves_room_for_others() {
        let (mut admission, now) = (Admission::default(), Duration::ZERO);
        while admission.admit(1, now, now).is_ok() {}
        assert!(admission.admit(2, now, now).is_ok());
    }
}
