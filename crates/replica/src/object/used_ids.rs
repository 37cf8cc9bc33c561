//! Which ids may have run on one object, long after their outcomes are gone.
//!
//! Outcomes that were dropped by clocks that were all ahead have ids from the future. When that time really comes, a new
//! id looks like the repeat of one of those. It may run only if its object can tell that it has not run before. So each
//! object keeps a few intervals that cover every id that has.
//!
//! The same holds for ids from fast devices whose outcomes an operator has given up. New ids are sure to fall between those, so
//! they stay apart until their time is past, as far as an [`IdTimes`] has room. Replicas need not agree on which gaps are filled.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::history::rank;
use crate::{IdTimes, RequestId};

/// Every stored object that has taken so many operations pays for them.
const MAX_INTERVALS: usize = 4;
/// Most devices are a little ahead, and no loss is accepted as soon as this.
const ORDINARY_LEAD_MILLIS: u64 = 1000;

/// It holds each id's [`rank`] less one. So the highest rank, which is all that earlier versions stored here, is read as
/// every id up to that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsedIds(IdTimes);

impl UsedIds {
    #[cfg(test)]
    pub fn through(rank: u64) -> Self {
        Self(IdTimes::of(0..rank))
    }

    /// The highest rank among them, or 0.
    pub fn newest(&self) -> u64 {
        self.0.end()
    }

    /// The Unix milliseconds of them all.
    pub fn times(&self) -> IdTimes {
        self.0.intervals().map(|it| it.start.saturating_add(1) >> 16..(it.end >> 16) + 1).collect()
    }

    pub fn prefetch(&self) {
        self.0.prefetch();
    }

    pub fn may_include(&self, id: RequestId) -> bool {
        self.0.contains(place(id))
    }

    pub fn may_include_newest_of(&self, other: &Self) -> bool {
        self.0.contains(other.newest().saturating_sub(1))
    }

    /// Whether every id of `other` has surely run here too. An interval of several may have been filled in.
    pub fn surely_includes(&self, other: &Self) -> bool {
        other
            .0
            .intervals()
            .all(|theirs| theirs.end - theirs.start == 1 && self.0.intervals().any(|it| it == theirs))
    }

    /// Where there is no room, it fills the gap that is narrowest for its distance from this id. The gaps that it keeps
    /// are those in which the next ids are likely to fall, also if the clocks leap back. Those beyond the step's `time` need no room.
    pub fn note(&mut self, id: RequestId, time: u64) {
        let at = place(id);
        let is_past = |gap: &Range<u64>| gap.end >> 16 <= time / 1000 + ORDINARY_LEAD_MILLIS;
        self.0.add(at..at + 1);
        let worth = |gap: &Range<u64>| {
            let distance = at.abs_diff(gap.start).max(at.abs_diff(gap.end));
            (u128::from(gap.end - gap.start) << 64) / u128::from(distance)
        };
        while self.0.gaps().take_while(is_past).count() >= MAX_INTERVALS {
            let gap =
                self.0.gaps().take_while(is_past).min_by_key(worth).expect("there are several intervals");
            self.0.add(gap);
        }
    }
}

fn place(id: RequestId) -> u64 {
    rank(id).saturating_sub(1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire;

    fn id(millis: u64) -> RequestId {
        RequestId((u128::from(millis) << 80).to_be_bytes())
    }

    #[test]
    fn in_every_order_it_includes_every_id_that_ran_and_until_it_is_full_no_other() {
        const TIMES: [u64; 7] = [0, 1, 2, 10, 1000, 1_800_000_000_000, (1 << 48) - 1];
        fn search(used: &UsedIds, ran: &[u64]) {
            assert_eq!(wire::decode(&wire::encode(used)).as_ref(), Ok(used));
            assert!(used.0.intervals().count() <= MAX_INTERVALS);
            for time in TIMES {
                let (has_run, is_included) = (ran.contains(&time), used.may_include(id(time)));
                assert!(
                    is_included == has_run || is_included && ran.len() > MAX_INTERVALS,
                    "{time} after {ran:?}"
                );
                if !has_run {
                    let mut next = used.clone();
                    next.note(id(time), u64::MAX);
                    search(&next, &[ran, &[time]].concat());
                }
            }
        }
        search(&UsedIds::default(), &[]);
    }

    #[test]
    fn the_highest_rank_of_an_earlier_version_stands_for_every_id_up_to_it() {
        let used: UsedIds = wire::decode(&wire::encode(&rank(id(5000)))).unwrap();
        assert_eq!([0, 4999, 5000, 5001].map(|time| used.may_include(id(time))), [true, true, true, false]);
        assert_eq!(used.newest(), rank(id(5000)));
    }

    #[test]
    fn a_list_in_daily_use_keeps_the_gap_before_a_trip_under_clocks_that_were_a_month_ahead() {
        const MINUTE: u64 = 60_000;
        let (mut used, day) = (UsedIds::default(), |day: u64| (20_000 + day) * 24 * 60 * MINUTE);
        let wrong = day(130) + 120 * MINUTE;
        for start in (0..100).map(day).chain([wrong]).chain((101..=130).map(day)) {
            for time in (0..10).map(|claim| start + claim * MINUTE) {
                assert!(!used.may_include(id(time)));
                used.note(id(time), u64::MAX);
            }
        }
    }

    #[test]
    fn ids_from_ahead_stay_apart_until_their_time_is_past() {
        let mut used = UsedIds::default();
        (1..=50).for_each(|minute| used.note(id(minute * 60_000), 0));
        assert!((1..=50).all(|minute| !used.may_include(id(minute * 60_000 - 1))));
        used.note(id(3_600_000), 3_600_000_000);
        assert_eq!(used.0.intervals().count(), MAX_INTERVALS);
        assert!((1..=50).all(|minute| used.may_include(id(minute * 60_000))));
    }
}

#[test]
fn ids_from_ahead_stay_apart_on_an_object_whose_stamps_are_further_ahead() {
    let id = |millis: u128| RequestId((millis << 80).to_be_bytes());
    let mut head = super::slot::Head { stamp: 9_000_000_000, ..Default::default() };
    (1..10).for_each(|nth| head.advance(id(nth * 10_000), 1_000_000));
    assert!((1..10).all(|nth| !head.may_have_run(id(nth * 10_000 + 5000))));
}
