//! How long to wait for a report beyond its round trip.
//!
//! A short wait would leave regions unheard wherever machines are busy. A long one would let one stalled node slow every
//! claim. So the wait follows how late reports have lately been, and leaves the worst seat out. See `journal/claims-without-holds.md`.

use std::time::Duration;

use crate::Seat;

const MIN_GRACE: Duration = Duration::from_millis(25);
/// Also the wait until enough is known.
pub const MAX_GRACE: Duration = Duration::from_millis(200);
/// A period lasts for both. A stall delays all the reports that meet it, so their number alone says little.
const REPORTS_PER_PERIOD: u32 = 1000;
const MIN_PERIOD: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct Lateness {
    /// Each seat's latest report in this period, and in the last.
    worst: [Duration; Seat::MOST],
    worst_before: Option<[Duration; Seat::MOST]>,
    reports: u32,
    began: Duration,
}

impl Lateness {
    pub fn note(&mut self, seat: Seat, late_by: Duration, now: Duration) {
        self.worst[seat.index()] = self.worst[seat.index()].max(late_by);
        self.began = if self.reports == 0 { now } else { self.began };
        self.reports = self.reports.saturating_add(1);
        if self.reports >= REPORTS_PER_PERIOD && now >= self.began + MIN_PERIOD {
            *self = Self { worst_before: Some(self.worst), ..Self::default() };
        }
    }

    pub fn grace(&self) -> Duration {
        let Some(before) = self.worst_before else { return MAX_GRACE };
        let mut worst: [_; Seat::MOST] = std::array::from_fn(|seat| self.worst[seat].max(before[seat]));
        worst.sort_unstable();
        (worst[Seat::MOST - 2] * 3 / 2).clamp(MIN_GRACE, MAX_GRACE)
    }
}

#[test]
fn one_late_seat_does_not_lengthen_the_wait_and_two_do_until_they_are_prompt_again() {
    let (mut lateness, mut now) = (Lateness::default(), Duration::ZERO);
    assert_eq!(lateness.grace(), MAX_GRACE);
    let mut period = |millis: [u64; 4]| {
        for report in 0..REPORTS_PER_PERIOD as usize {
            now += Duration::from_millis(10);
            lateness.note(Seat(report as u8 % 4), Duration::from_millis(millis[report % 4]), now);
        }
        lateness.grace().as_millis()
    };
    assert_eq!([[2, 3, 300, 2], [2, 40, 300, 2], [2; 4], [2; 4]].map(&mut period), [25, 60, 25, 25]);
}
