//! How long to wait for a report beyond its round trip.
//!
//! A short wait would leave regions unheard wherever machines are busy. A long one would let one stalled node slow every
//! claim. So the wait is the shortest that nearly all recent reports would have met, leaving out the worst seat's.
//! See `journal/claims-without-holds.md`.

use std::time::Duration;

use crate::Seat;

const GRACES_MS: [u64; 7] = [25, 35, 50, 70, 100, 140, 200];
/// Also the wait until enough is known.
pub const MAX_GRACE: Duration = Duration::from_millis(GRACES_MS[GRACES_MS.len() - 1]);
/// One report in so many may miss the wait, as a lost packet's does. A claim has three.
const REPORTS_PER_MISS: u32 = 2000;
/// A period lasts for both. A stall delays all the reports that meet it, so their number alone says little.
const REPORTS_PER_PERIOD: u32 = 2000;
const MIN_PERIOD: Duration = Duration::from_secs(8);

#[derive(Default)]
struct Period {
    reports: u32,
    /// For each wait, how many of each seat's reports took over two thirds of it.
    misses: [[u32; Seat::MOST]; GRACES_MS.len()],
}

#[derive(Default)]
pub struct Lateness {
    current: Period,
    previous: Period,
    began: Duration,
}

impl Lateness {
    pub fn note(&mut self, seat: Seat, late_by: Duration, now: Duration) {
        let missed = GRACES_MS.iter().take_while(|ms| late_by * 3 / 2 > Duration::from_millis(**ms)).count();
        self.current.misses[..missed].iter_mut().for_each(|seats| seats[seat.index()] += 1);
        self.began = if self.current.reports == 0 { now } else { self.began };
        self.current.reports += 1;
        if self.current.reports >= REPORTS_PER_PERIOD && now >= self.began + MIN_PERIOD {
            self.previous = std::mem::take(&mut self.current);
        }
    }

    pub fn grace(&self) -> Duration {
        let (current, previous) = (&self.current, &self.previous);
        let allowed = (current.reports + previous.reports) / REPORTS_PER_MISS;
        let suffices = |wait: &usize| {
            let misses = current.misses[*wait].iter().zip(previous.misses[*wait]).map(|(a, b)| a + b);
            misses.clone().sum::<u32>() - misses.max().unwrap_or(0) <= allowed
        };
        let wait = (0..GRACES_MS.len()).find(suffices).filter(|_| allowed > 0);
        wait.map_or(MAX_GRACE, |wait| Duration::from_millis(GRACES_MS[wait]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The wait after each period, in which four seats report in turn, as late as the function says.
    fn graces<const N: usize>(periods: [fn(usize, usize) -> u64; N]) -> [u128; N] {
        let (mut lateness, mut now) = (Lateness::default(), Duration::ZERO);
        assert_eq!(lateness.grace(), MAX_GRACE);
        periods.map(|millis| {
            for report in 0..REPORTS_PER_PERIOD as usize {
                now += Duration::from_millis(10);
                let late_by = Duration::from_millis(millis(report % 4, report / 4));
                lateness.note(Seat(report as u8 % 4), late_by, now);
            }
            lateness.grace().as_millis()
        })
    }

    #[test]
    fn one_late_seat_does_not_lengthen_the_wait_and_two_do_until_they_are_prompt_again() {
        let (one, two) = (|seat, _| [2, 3, 300, 2][seat], |seat, _| [2, 40, 300, 2][seat]);
        assert_eq!(graces([one, two, |_, _| 2, |_, _| 2]), [25, 70, 25, 25]);
    }

    #[test]
    fn a_rare_lost_packet_beside_a_late_seat_does_not_lengthen_the_wait_and_frequent_ones_do() {
        let rare = |seat, nth| if seat == 2 || (seat, nth) == (0, 7) { 210 } else { 2 };
        let frequent = |seat, nth| if seat == 2 || nth == 7 { 210 } else { 2 };
        assert_eq!(graces([rare, frequent]), [25, 200]);
    }
}
