//! Whether a lane loses many of its frames.
//!
//! The few probes that such a lane carries come back at once, so its [queue](super::queues) looks clear. But a claim needs several
//! frames in a row. So one lost probe begins a count, and the lane is probed for as long as the count shows loss.

use std::collections::VecDeque;
use std::time::Duration;

/// Loss is counted over so many of the latest probes.
const COUNTED: usize = 32;
/// A lane whose probes have stayed away for longer is blocked anyway.
const MAX_PENDING: usize = 64;
/// An outage that has ended says little of the next probes. So only so many of its losses count, and a long one begins no count.
const MAX_LOST_IN_A_ROW: usize = 4;
const LONG_OUTAGE: usize = 16;

#[derive(Default)]
pub struct ProbeLoss {
    /// When the probes were sent that may still come back.
    pending: VecDeque<Duration>,
    /// For each of the latest probes, whether it was lost. Empty while few are.
    fates: VecDeque<bool>,
    lossy_since: Option<Duration>,
}

impl ProbeLoss {
    pub fn note_sent(&mut self, now: Duration) {
        self.pending.drain(..self.pending.len().saturating_sub(MAX_PENDING - 1));
        self.pending.push_back(now);
    }

    /// Those that it has overtaken are lost. A full lane drops frames too, but an election would only add to it. So a probe
    /// that `has_queued` shows no loss.
    pub fn note_return(&mut self, sent: Duration, has_queued: bool, now: Duration) {
        let Some(overtaken) = self.pending.iter().position(|it| *it == sent) else { return };
        self.pending.drain(..=overtaken);
        let was_outage = overtaken >= LONG_OUTAGE && !self.is_counting();
        let lost = if has_queued || was_outage { 0 } else { overtaken.min(MAX_LOST_IN_A_ROW) };
        self.fates.extend(std::iter::repeat_n(true, lost).chain([false]));
        self.fates.drain(..self.fates.len().saturating_sub(COUNTED));
        let lost = self.fates.iter().filter(|it| **it).count();
        if lost * 8 < self.fates.len() {
            self.fates.clear();
            self.lossy_since = None;
        } else if lost * 2 >= COUNTED {
            self.lossy_since.get_or_insert(now);
        }
    }

    pub fn is_counting(&self) -> bool {
        !self.fates.is_empty()
    }

    /// When it came to lose half of its probes, unless it has since lost under an eighth.
    pub fn lossy_since(&self) -> Option<Duration> {
        self.lossy_since
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the lane was ever called lossy, and whether it is still counted, after 200 probes.
    fn after(comes_back: impl Fn(u64) -> bool, has_queued: bool) -> (bool, bool) {
        let (mut loss, mut was_lossy) = (ProbeLoss::default(), false);
        for number in 0..200 {
            let now = Duration::from_millis(100 * number);
            loss.note_sent(now);
            if comes_back(number) {
                loss.note_return(now, has_queued, now);
            }
            was_lossy |= loss.lossy_since().is_some();
        }
        (was_lossy, loss.is_counting())
    }

    #[test]
    fn a_lane_is_lossy_for_as_long_as_it_loses_most_probes() {
        assert_eq!(after(|it| it % 3 == 0, false), (true, true));
        assert_eq!(after(|it| it % 3 == 0 || it > 150, false), (true, false));
    }

    #[test]
    fn a_little_loss_an_outage_and_a_full_lane_are_not_lossy() {
        assert_eq!(after(|it| it % 20 != 0, false), (false, false));
        assert_eq!(after(|it| !(20..120).contains(&it), false), (false, false));
        assert_eq!(after(|it| it % 3 == 0, true), (false, false));
    }
}
