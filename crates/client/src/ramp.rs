//! Leaving a node, and going back to it, by degrees.
//!
//! A node that has just come back has nothing in memory and much to catch up on. If all its clients returned at once
//! it would shed them, and hold up every claim that it witnesses. So its lists wait until it has caught up, and then
//! return a few at a time.
//! Lists leave in the same way if a node is too busy, or its disk stalls, while the other replicas have room.
//!
//! A call costs more away from home, so an overload spreads if more lists leave than must. A node that is only a little
//! too busy therefore loses them slowly. And its *guests*, which another busy node has lost, leave before its own lists do.

use std::mem::take;
use std::time::Duration;

use crate::health::TICK;

const RISES_IN: Duration = Duration::from_secs(8);
/// A node that was silent for a moment has missed little, and keeps most of its lists.
const FALLS_IN: Duration = Duration::from_secs(5);
/// What is left after a tick in which the node was strained.
const AFTER_STRAIN: f64 = 0.98;
/// The same if it is only a little too busy. Its queue shows the relief some twenty ticks later.
const AFTER_SLIGHT_STRAIN: f64 = 0.996;
/// What it loses beyond that, for the share of the calls that it sheds.
const FALL_FOR_SHEDDING: f64 = 0.05;
/// Beyond the round trip. Such a read has queued, or its list had to be fetched, which costs several times what a catch-up would.
const SLOW_READ: Duration = Duration::from_millis(100);
/// A node that is getting its lists back is strained if more than one read in so many is slow.
const READS_PER_SLOW: u32 = 10;
/// A node that has said that it is too busy is taken to have no room for this long.
const BUSY_FOR: Duration = Duration::from_secs(3);

/// A node whose disk hangs still answers pings. So many failed edits in a row tell on it.
const MAX_FAILED_EDITS: u32 = 3;
const SHUN_FOR: Duration = Duration::from_secs(5);
/// A disk that only crawls fails few edits in a row, but leaves most waiting for this long.
pub(crate) const SLOW_EDIT: Duration = Duration::from_secs(1);
/// What is left after each look that finds it so.
const AFTER_STALL: f64 = 0.7;

/// The share of a node's lists that are sent to it while another replica could take them.
pub(crate) struct Ramp {
    share: f64,
    is_strained: bool,
    is_catching_up: bool,
    /// It lacks lists only because it was too busy for them.
    is_relieved: bool,
    /// In this tick.
    has_failed_guest: bool,
    sheds: u32,
    reads: u32,
    slow_reads: u32,
    busy_for: Duration,
    failed_edits: u32,
    /// Since the last look for a stall.
    answered_edits: u32,
    shunned_for: Duration,
}

impl Default for Ramp {
    fn default() -> Self {
        let (reads, slow_reads, busy_for, shunned_for) = Default::default();
        Self {
            share: 1.0,
            is_strained: false,
            is_catching_up: false,
            is_relieved: false,
            has_failed_guest: false,
            sheds: 0,
            reads,
            slow_reads,
            busy_for,
            failed_edits: 0,
            answered_edits: 0,
            shunned_for,
        }
    }
}

impl Ramp {
    pub fn restart(&mut self) {
        (self.share, self.is_relieved) = (0.0, false);
    }

    /// A node in full service keeps its lists, unless the others have room for them.
    pub fn note_shed(&mut self, others_have_room: bool) {
        self.is_strained |= self.share < 1.0 || others_have_room;
        self.sheds += 1;
    }

    /// Says whether it was slow.
    pub fn note_read(&mut self, beyond_round_trip: Duration) -> bool {
        let is_slow = beyond_round_trip > SLOW_READ;
        self.reads += 1;
        self.slow_reads += u32::from(is_slow);
        is_slow
    }

    /// The call that it has just shed, or the slow read, was a guest's.
    pub fn note_failed_guest(&mut self) {
        self.has_failed_guest = true;
    }

    pub fn is_relieved(&self) -> bool {
        self.is_relieved
    }

    pub fn note_ping(&mut self, is_catching_up: bool) {
        self.is_catching_up = is_catching_up;
    }

    pub fn note_busy(&mut self) {
        self.busy_for = BUSY_FOR;
    }

    pub fn is_busy(&self) -> bool {
        !self.busy_for.is_zero()
    }

    pub fn note_edit(&mut self, has_failed: bool) {
        self.failed_edits = if has_failed { self.failed_edits.saturating_add(1) } else { 0 };
        self.answered_edits = self.answered_edits.saturating_add((!has_failed).into());
        if self.failed_edits >= MAX_FAILED_EDITS {
            (self.share, self.shunned_for) = (0.0, SHUN_FOR);
        }
    }

    /// So many edits have waited for [`SLOW_EDIT`]. Says whether that is the node's fault: a few may wait for their own reasons.
    pub fn look_for_stall(&mut self, slow_edits: u32) -> bool {
        let is_stalled = slow_edits > take(&mut self.answered_edits) && slow_edits >= MAX_FAILED_EDITS;
        if is_stalled {
            self.note_busy();
        }
        is_stalled
    }

    pub fn leave_stall(&mut self) {
        self.share *= AFTER_STALL;
    }

    pub fn tick(&mut self, is_down: bool) {
        self.shunned_for = self.shunned_for.saturating_sub(TICK);
        self.busy_for = self.busy_for.saturating_sub(TICK);
        let (reads, sheds, has_guests) =
            (take(&mut self.reads), take(&mut self.sheds), take(&mut self.has_failed_guest));
        let is_slow = take(&mut self.slow_reads) * READS_PER_SLOW > reads;
        let is_strained = take(&mut self.is_strained)
            || is_slow && self.share < 1.0
            || has_guests && (is_slow || sheds > 0);
        let is_sound = !is_down && self.shunned_for.is_zero() && !self.is_catching_up;
        self.is_relieved = is_sound && if self.share < 1.0 { self.is_relieved } else { is_strained };
        self.share = match () {
            _ if !self.shunned_for.is_zero() || self.is_catching_up && self.share < 1.0 => 0.0,
            _ if is_down => self.share - TICK.div_duration_f64(FALLS_IN),
            _ if is_strained && self.is_relieved && !has_guests => {
                let shed_share = f64::from(sheds) / f64::from((sheds + reads).max(1));
                self.share * (AFTER_SLIGHT_STRAIN - FALL_FOR_SHEDDING * shed_share).max(AFTER_STRAIN)
            }
            _ if is_strained => self.share * AFTER_STRAIN,
            _ => self.share + TICK.div_duration_f64(RISES_IN),
        }
        .clamp(0.0, 1.0);
    }

    /// Every client brings the same lists back first, so the node warms each of them once.
    pub fn admits(&self, list: &str) -> bool {
        /// A prime, so that it says nothing about the list's shard.
        const STEPS: u32 = 1009;
        self.share >= 1.0 || f64::from(trellis_api::shard_of(list, STEPS)) < self.share * f64::from(STEPS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admitted_after(ramp: &mut Ramp, seconds: u32, is_down: bool) -> Vec<u32> {
        (0..seconds * 1000 / TICK.as_millis() as u32).for_each(|_| ramp.tick(is_down));
        (0..1000).filter(|number| ramp.admits(&format!("list-{number}"))).collect()
    }

    #[test]
    fn lists_return_by_degrees_and_stay() {
        let mut ramp = Ramp::default();
        ramp.restart();
        let early = admitted_after(&mut ramp, 2, false);
        let later = admitted_after(&mut ramp, 2, false);
        assert!((200..300).contains(&early.len()) && (450..550).contains(&later.len()));
        assert!(early.iter().all(|list| later.contains(list)));
        assert_eq!(admitted_after(&mut ramp, 5, false).len(), 1000);
    }

    #[test]
    fn no_list_returns_to_a_node_that_is_catching_up_and_none_leaves_it() {
        let mut ramp = Ramp::default();
        ramp.note_ping(true);
        assert_eq!(admitted_after(&mut ramp, 9, false).len(), 1000);
        ramp.restart();
        assert!(admitted_after(&mut ramp, 9, false).is_empty());
        ramp.note_ping(false);
        assert_eq!(admitted_after(&mut ramp, 9, false).len(), 1000);
    }

    #[test]
    fn slow_reads_keep_lists_from_returning_but_drive_none_away() {
        let share_after = |mut ramp: Ramp, slow_of_100| {
            for _ in 0..400 {
                (0..100).for_each(|read| _ = ramp.note_read(2 * SLOW_READ * u32::from(read < slow_of_100)));
                ramp.tick(false);
            }
            ramp.share
        };
        let returning = || Ramp { share: 0.5, ..Ramp::default() };
        assert!(share_after(returning(), 30) < 0.01);
        assert_eq!([share_after(returning(), 5), share_after(Ramp::default(), 100)], [1.0; 2]);
    }

    #[test]
    fn a_blink_costs_a_node_few_lists_and_an_overload_none() {
        let mut ramp = Ramp::default();
        ramp.note_shed(false);
        assert_eq!(admitted_after(&mut ramp, 1, false).len(), 1000);
        assert!(admitted_after(&mut ramp, 1, true).len() > 750);
    }

    #[test]
    fn a_node_that_alone_is_too_busy_loses_lists_until_it_stops_shedding() {
        let mut ramp = Ramp::default();
        for _ in 0..45 {
            ramp.note_shed(true);
            ramp.tick(false);
        }
        assert!((480..580).contains(&admitted_after(&mut ramp, 1, false).len()));
        assert_eq!(admitted_after(&mut ramp, 4, false).len(), 1000);
    }

    /// The share after a second in which `shed` calls of each hundred were shed, and all reads were slow.
    fn share_after_a_busy_second(shed: u32, are_guests: bool) -> u32 {
        let mut ramp = Ramp::default();
        for _ in 0..1000 / TICK.as_millis() {
            (0..shed).for_each(|_| ramp.note_shed(!are_guests));
            (shed..100).for_each(|_| _ = ramp.note_read(2 * SLOW_READ));
            if are_guests {
                ramp.note_failed_guest();
            }
            ramp.tick(false);
        }
        (100.0 * ramp.share) as u32
    }

    #[test]
    fn a_node_loses_its_own_lists_by_how_much_it_sheds_and_its_guests_before_it_sheds() {
        assert_eq!([0, 2, 50].map(|shed| share_after_a_busy_second(shed, false)), [100, 81, 44]);
        assert_eq!([0, 2].map(|shed| share_after_a_busy_second(shed, true)), [44, 44]);
    }
}
