//! Refusing an edit that has been held up for so long that it might count twice.
//!
//! Replicas forget an edit's id a little over a minute after they all have the edit. A client that gets no answer sends
//! a copy elsewhere. If the first one is taken later still, an `add` is bought twice, or a `remove` takes a later `add`.
//!
//! The time in the id cannot settle this alone, since a device's clock may be wrong and its edits must still be taken.
//! So an edit is refused only if there is other evidence of a delay, and the id is not plainly young. That is a stall of
//! this worker, or the time of sending. A client that has that time wrong learns the right one from the refusal.

use std::time::Duration;

use trellis_mesh::Clock;
use trellis_replica::Action;

use crate::call::Call;

/// A worker takes a turn at least once a second. Replicas remember ids long enough for two delays of this length.
const MAX_UNNOTICED: Duration = Duration::from_secs(2);
/// A start that takes longer counts as a stall, since the ports are open meanwhile.
const MAX_USUAL_START: Duration = Duration::from_secs(10);
/// After a stall, requests that waited in the sockets may come for as long as it lasted, up to this.
const MAX_BACKLOG: Duration = Duration::from_secs(10);
/// For how long a client may send an edit again.
const REPEAT_WINDOW: Duration = Duration::from_secs(60);
/// An id that is this close to the present is young after any delay, or a node would refuse every edit when it wakes.
const JUST_MADE: Duration = Duration::from_secs(10);

/// Times are uptimes.
pub struct Delays {
    last_seen: Duration,
    /// How long the worker did not run, and until when requests may be from that time.
    stall: (Duration, Duration),
}

impl Delays {
    pub fn new(start_began: Duration, now: Duration) -> Self {
        let is_slow = now > start_began + MAX_USUAL_START;
        Self { last_seen: if is_slow { start_began } else { now }, stall: Default::default() }
    }

    pub fn note_running(&mut self, now: Duration) {
        let gap = now.saturating_sub(self.last_seen);
        self.last_seen = self.last_seen.max(now);
        if gap > MAX_UNNOTICED {
            let (earlier, until) = self.stall;
            // A backlog that had yet to be read has waited through both.
            let length = if now - gap < until { earlier + gap } else { gap };
            self.stall = (length, now + length.min(MAX_BACKLOG));
        }
    }

    pub fn may_count_twice(&mut self, call: &Call, now: Duration, clock: &Clock) -> bool {
        // An edit that only its writer and number name is remembered for 30 days.
        let Action::Edit { id: Some(id), .. } = call.action else { return false };
        self.note_running(now);
        let (stall, until) = self.stall;
        let since_taken = call
            .taken_unix_millis
            .zip(agreed_millis(clock))
            .map_or(0, |(then, now)| now.saturating_sub(then));
        let delay = Duration::from_millis(call.held_up_millis.saturating_add(since_taken))
            .max(if now < until { stall } else { Duration::ZERO });
        let age = Duration::from_millis(id.unix_millis().abs_diff(clock.wall_micros / 1000));
        // The longer the delay, the more likely an id only looks young because its device's clock is fast.
        delay > MAX_UNNOTICED && age > REPEAT_WINDOW.saturating_sub(delay).max(JUST_MADE)
    }
}

/// The time, if it can be compared with another node's: no region's clock is behind it.
pub fn agreed_millis(clock: &Clock) -> Option<u64> {
    let spread = Duration::from_micros(clock.wall_micros.abs_diff(clock.passed_everywhere_micros));
    (spread < MAX_UNNOTICED / 2).then_some(clock.wall_micros / 1000)
}

#[cfg(test)]
mod tests {
    use trellis_lattice::{Key, list};
    use trellis_replica::RequestId;

    use super::*;

    const EPOCH: u64 = 1_800_000_000;

    fn at(seconds: u64) -> Clock {
        let (uptime, micros) = (Duration::from_secs(seconds), (EPOCH + seconds) * 1_000_000);
        Clock { uptime, wall_micros: micros, passed_micros: micros, passed_everywhere_micros: micros }
    }

    fn edit(id_seconds: u64, arrived: Option<u64>) -> Call {
        let id = RequestId((u128::from((EPOCH + id_seconds) * 1000) << 80).to_be_bytes());
        let action = Action::edit(id, list::Edit::Remove { item: "milk" }.encode());
        let taken_unix_millis = arrived.map(|seconds| (EPOCH + seconds) * 1000);
        Call { taken_unix_millis, ..Call::new(Key::new(list::KIND, "home"), Default::default(), action) }
    }

    fn running_until(seconds: u64) -> Delays {
        let mut delays = Delays::new(Duration::ZERO, Duration::ZERO);
        (0..=seconds).for_each(|second| delays.note_running(Duration::from_secs(second)));
        delays
    }

    fn refuses(delays: &mut Delays, call: Call, clock: Clock) -> bool {
        delays.may_count_twice(&call, clock.uptime, &clock)
    }

    #[test]
    fn after_a_long_stall_only_new_edits_are_taken_until_the_backlog_is_read() {
        let mut delays = running_until(100);
        assert!(refuses(&mut delays, edit(100, Some(180)), at(180)));
        assert!(refuses(&mut delays, edit(140, Some(180)), at(180)), "from a clock that is 40 s fast");
        assert!(!refuses(&mut delays, edit(180, Some(180)), at(180)));
        let refused = (181..200).filter(|now| refuses(&mut delays, edit(0, Some(*now)), at(*now)));
        assert_eq!(refused.max(), Some(189));
    }

    #[test]
    fn a_short_stall_matters_only_to_a_repeat_from_the_end_of_its_minute() {
        let mut delays = running_until(100);
        assert!(refuses(&mut delays, edit(41, Some(106)), at(106)));
        assert!(!refuses(&mut delays, edit(70, Some(106)), at(106)));
    }

    #[test]
    fn a_slow_start_is_a_stall() {
        for (took, is_refused) in [(5, false), (80, true)] {
            let mut delays = Delays::new(at(100).uptime, at(100 + took).uptime);
            assert_eq!(refuses(&mut delays, edit(0, None), at(100 + took)), is_refused);
        }
    }

    #[test]
    fn an_edit_that_was_held_up_between_nodes_is_refused() {
        assert!(refuses(&mut running_until(180), edit(100, Some(100)), at(180)));
    }

    #[test]
    fn so_is_one_that_was_held_up_before_the_first_node_whatever_the_other_clocks_show() {
        let unheard = Clock { passed_micros: 0, passed_everywhere_micros: 0, ..at(180) };
        assert!(refuses(
            &mut running_until(180),
            Call { held_up_millis: 80_000, ..edit(100, None) },
            unheard
        ));
    }

    /// See journal/bug-first-copy-in-a-paused-node.md.
    #[test]
    #[should_panic(expected = "the late copy is taken")]
    fn known_issue_an_edit_that_was_held_up_between_nodes_is_taken_while_a_regions_clock_is_unheard() {
        let unheard = Clock { passed_everywhere_micros: 0, ..at(180) };
        assert!(refuses(&mut running_until(180), edit(100, Some(100)), unheard), "the late copy is taken");
    }

    #[test]
    fn a_wrong_clock_alone_keeps_no_edit_out() {
        let mut delays = running_until(180);
        for id_seconds in [0, 1_000_000] {
            assert!(!refuses(&mut delays, edit(id_seconds, Some(180)), at(180)));
        }
        let ahead = Clock { wall_micros: at(9000).wall_micros, ..at(180) };
        assert!(!refuses(&mut delays, edit(180, Some(180)), ahead));
        assert_eq!(agreed_millis(&Clock { passed_everywhere_micros: 0, ..at(180) }), None);
    }
}
