//! The requests that a worker has taken and not yet answered, by flow.
//!
//! Most of a claim's work comes after it was taken, and at other nodes. Busy lists can queue so much of it there that every
//! list's claims time out, while no worker's own queue is late. So once quiet flows keep getting slow answers, a busy flow
//! whose answers are slow too gets a window, like TCP's. See `journal/bugs/hot-lists-on-starved-nodes.md`.

use std::collections::hash_map::Entry;
use std::ops::Range;
use std::time::Duration;

use foldhash::HashMap;

use super::shedding::roomy;

/// Longer than a change of leader takes.
const SLOW: Duration = Duration::from_secs(1);
/// After a stall or an election, the slow answers all come at once. Those of a standing queue keep coming.
const SLOW_FOR: Duration = Duration::from_millis(500);
/// Slow answers that are further apart are of different troubles.
const MAX_GAP: Duration = Duration::from_secs(1);
const MIN_WINDOW: f32 = 16.0;
/// For each answer that comes in time, so by a quarter in each round trip.
const WINDOW_GROWTH: f32 = 0.25;

#[derive(Default)]
pub struct UnderWay {
    count: usize,
    by_flow: HashMap<u64, Flow>,
    /// From the first to the last in the latest run of slow answers to flows that had nothing else under way.
    slow: Range<Duration>,
}

struct Flow {
    count: u32,
    window: f32,
}

impl UnderWay {
    pub fn count(&self) -> usize {
        self.count
    }

    /// False if the flow has filled its window, or has `max_of_flow` under way.
    pub fn enter(&mut self, flow: u64, max_of_flow: usize) -> bool {
        let flow = self.by_flow.entry(flow).or_insert(Flow { count: 0, window: f32::INFINITY });
        let has_room = (flow.count as usize) < max_of_flow && (flow.count as f32) < flow.window;
        flow.count += u32::from(has_room);
        self.count += usize::from(has_room);
        has_room
    }

    /// For a request that is about to leave. `now` is an uptime.
    pub fn note_wait(&mut self, flow: u64, waited: Duration, now: Duration) {
        let Some(flow) = self.by_flow.get_mut(&flow) else { return };
        let goes_on = now <= self.slow.end + MAX_GAP;
        if waited < SLOW {
            flow.window += WINDOW_GROWTH;
        } else if flow.count == 1 {
            self.slow = if goes_on { self.slow.start } else { now }..now;
        } else if goes_on && self.slow.end >= self.slow.start + SLOW_FOR {
            flow.window = flow.window.min(flow.count as f32 / 2.0).max(MIN_WINDOW);
        }
    }

    pub fn leave(&mut self, flow: u64) {
        self.count -= 1;
        if let Entry::Occupied(mut flow) = self.by_flow.entry(flow) {
            flow.get_mut().count -= 1;
            if flow.get().count == 0 {
                flow.remove();
            }
        }
    }

    /// After a burst, each request would look in another cold corner of the table.
    pub fn shrink(&mut self) {
        self.by_flow.shrink_to(roomy(self.by_flow.len()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUSY: u64 = 0;

    /// A flow has 200 requests under way. At each of these times it gets a slow answer, and so does a quiet one, if `shared`.
    fn after_slow_answers(millis: &[u64], shared: bool) -> UnderWay {
        let mut under_way = UnderWay::default();
        assert!((0..200).all(|_| under_way.enter(BUSY, usize::MAX)));
        for now in millis.iter().map(|it| Duration::from_millis(10_000 + it)) {
            for flow in [1].into_iter().filter(|_| shared).chain([BUSY]) {
                assert!(under_way.enter(flow, usize::MAX));
                under_way.note_wait(flow, SLOW, now);
                under_way.leave(flow);
            }
        }
        under_way
    }

    #[test]
    fn a_busy_flow_is_not_limited_for_a_stall_nor_while_it_alone_is_slow() {
        assert!(after_slow_answers(&[0, 50, 200, 5000, 5100], true).enter(BUSY, usize::MAX));
        assert!(after_slow_answers(&[0, 300, 600], false).enter(BUSY, usize::MAX));
    }

    #[test]
    fn a_window_closes_while_all_are_slow_and_opens_again_with_prompt_answers() {
        let mut under_way = after_slow_answers(&[0, 300, 600], true);
        assert!(!under_way.enter(BUSY, usize::MAX) && under_way.enter(1, usize::MAX));
        (0..500).for_each(|_| under_way.note_wait(BUSY, SLOW / 4, Duration::from_secs(12)));
        assert!(under_way.enter(BUSY, usize::MAX));
    }
}
