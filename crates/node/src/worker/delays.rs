//! Refusing an edit that has been held up for so long that it might count twice.
//!
//! Replicas forget an edit's id a little over a minute after they all have the edit. A client that gets no answer sends
//! a copy elsewhere. If the first one is taken later still, an `add` is bought twice, or a `remove` takes a later `add`.
//!
//! The time in the id cannot settle this alone, since a device's clock may be wrong and its edits must still be taken.
//! So an edit is refused only if there is other evidence of a delay, and the id is not plainly young. That is a stall of
//! this worker, or the time of sending. A client that has that time wrong learns the right one from the refusal.
//!
//! A decrease without `only_seen` does harm much sooner: it takes from whatever was added while it was held up. So one that
//! says when it was sent is taken only if it is prompt. Its client then knows when no copy can be taken any more.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_lattice::list::{self, Edit};
use trellis_mesh::{Clock, NodeId};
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

    pub fn is_held_up(&mut self, call: &Call, now: Duration, clock: &Clock) -> bool {
        self.may_count_twice(call, now, clock) || may_take_a_later_add(call, clock)
    }

    fn may_count_twice(&mut self, call: &Call, now: Duration, clock: &Clock) -> bool {
        // An edit that only its writer and number name is remembered for 30 days.
        let Action::Edit { id: Some(id), .. } = call.action else { return false };
        self.note_running(now);
        let (stall, until) = self.stall;
        let delay = delay_by_stamps(call, clock).max(if now < until { stall } else { Duration::ZERO });
        let age = Duration::from_millis(id.unix_millis().abs_diff(clock.wall_micros / 1000));
        // The longer the delay, the more likely an id only looks young because its device's clock is fast.
        delay > MAX_UNNOTICED && age > REPEAT_WINDOW.saturating_sub(delay).max(JUST_MADE)
    }
}

fn may_take_a_later_add(call: &Call, clock: &Clock) -> bool {
    let Action::Edit { only_seen: false, edit, .. } = &call.action else { return false };
    call.held_up_millis.is_some()
        && delay_by_stamps(call, clock) > MAX_UNNOTICED
        && call.key.kind() == Some(list::KIND)
        && matches!(Edit::decode(edit), Ok(Edit::Change { by: ..0, .. }))
}

fn delay_by_stamps(call: &Call, clock: &Clock) -> Duration {
    Duration::from_millis(
        call.held_up_millis.unwrap_or(0).saturating_add(millis_since_taken(call, clock).unwrap_or(0)),
    )
}

/// For how long the nodes have had a client's call.
fn millis_since_taken(call: &Call, clock: &Clock) -> Option<u64> {
    let (then, now) = (call.taken_unix_millis?, clock.wall_micros / 1000);
    // A stamp from the future was made by another clock, and says as little for the edit as an old one.
    let Some(taken) = call.taken_here else { return Some(then.abs_diff(now)) };
    // Uptime alone would miss a suspension.
    let by_uptime = clock.uptime.saturating_sub(taken.uptime).as_millis() as u64;
    let by_system = clock.system_micros.saturating_sub(taken.system_micros) / 1000;
    // The voted time jumps when other regions' clocks are set, and that is no delay. But a time of sending
    // was compared with it. If it was slow then, as it is after a suspension, the call only seemed prompt.
    let by_vote = call.held_up_millis.map_or(0, |_| now.saturating_sub(then));
    Some(by_uptime.max(by_system).max(by_vote))
}

/// The clocks of the nodes that calls are passed on to, as their latest answers showed them.
///
/// Such a node measures a call's delay by its own clock, so the call's stamp must go by that clock too. Neither clock need be right.
/// A reading that is late or out of date makes a call look late. The refusal then brings a new one.
#[derive(Default)]
pub struct PeerClocks {
    /// In milliseconds: each node's clock, less this process's uptime.
    offsets: BTreeMap<NodeId, i64>,
}

impl PeerClocks {
    pub fn note(&mut self, node: NodeId, unix_millis: u64, clock: &Clock) {
        self.offsets.insert(node, (unix_millis as i64).saturating_sub(clock.uptime.as_millis() as i64));
    }

    /// That node's clock less this process's uptime, in milliseconds. One that has yet to answer is taken to agree with this one.
    pub fn offset(&self, node: NodeId, clock: &Clock) -> i64 {
        let own = (clock.wall_micros / 1000) as i64 - clock.uptime.as_millis() as i64;
        self.offsets.get(&node).copied().unwrap_or(own)
    }

    /// Whether a call that was stamped with this `offset` may have been refused only for that.
    pub fn has_corrected(&self, node: NodeId, offset: i64, clock: &Clock) -> bool {
        Duration::from_millis(self.offset(node, clock).abs_diff(offset)) > MAX_UNNOTICED / 2
    }
}

/// The call as it goes to a node whose clock has this [offset](PeerClocks::offset).
pub fn restamped(call: &Call, offset: i64, clock: &Clock) -> Call {
    let their_time = (clock.uptime.as_millis() as u64).saturating_add_signed(offset);
    let taken_unix_millis = millis_since_taken(call, clock).map(|delay| their_time.saturating_sub(delay));
    Call { taken_unix_millis, taken_here: None, ..call.clone() }
}

#[cfg(test)]
mod tests {
    use trellis_lattice::Key;
    use trellis_mesh::Now;
    use trellis_replica::RequestId;

    use super::*;

    const EPOCH: u64 = 1_800_000_000;

    fn at(seconds: u64) -> Clock {
        let (uptime, micros) = (Duration::from_secs(seconds), (EPOCH + seconds) * 1_000_000);
        Clock {
            uptime,
            system_micros: micros,
            wall_micros: micros,
            passed_micros: micros,
            passed_everywhere_micros: micros,
            unpassed_micros: micros,
        }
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
        delays.is_held_up(&call, clock.uptime, &clock)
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
            Call { held_up_millis: Some(80_000), ..edit(100, None) },
            unheard
        ));
    }

    #[test]
    fn an_edit_that_was_held_up_between_nodes_is_refused_while_a_regions_clock_is_unheard() {
        let unheard = Clock { passed_everywhere_micros: 0, ..at(180) };
        assert!(refuses(&mut running_until(180), edit(100, Some(100)), unheard), "the late copy is taken");
    }

    #[test]
    fn a_decrease_that_says_when_it_was_sent_is_taken_only_if_it_is_prompt_or_says_only_seen() {
        let is_refused = |by, only_seen, held_up_millis, arrived| {
            let mut call = Call { held_up_millis, ..edit(177, Some(arrived)) };
            let Action::Edit { only_seen: flag, edit, .. } = &mut call.action else { unreachable!() };
            (*flag, *edit) = (only_seen, Edit::Change { item: "milk", by }.encode());
            refuses(&mut running_until(180), call, at(180))
        };
        assert!(is_refused(-1, false, Some(3000), 180), "held up before the first node");
        assert!(is_refused(-1, false, Some(0), 177), "held up after it");
        assert!(!is_refused(-1, false, Some(1000), 180));
        assert!(!is_refused(-1, true, Some(3000), 180));
        assert!(!is_refused(-1, false, None, 177));
        assert!(!is_refused(1, false, Some(3000), 180));
    }

    #[test]
    fn a_wrong_clock_alone_keeps_no_edit_out() {
        let mut delays = running_until(180);
        for id_seconds in [0, 1_000_000] {
            assert!(!refuses(&mut delays, edit(id_seconds, Some(180)), at(180)));
        }
    }

    fn edit_taken_here(clock: Clock) -> Call {
        let taken_here = Some(Now { uptime: clock.uptime, system_micros: clock.system_micros });
        Call { taken_here, ..edit(clock.uptime.as_secs(), Some(clock.uptime.as_secs())) }
    }

    #[test]
    fn a_jump_of_the_voted_time_is_no_delay() {
        for voted in [0, 1_000_000] {
            let after = Clock { wall_micros: at(voted).wall_micros, ..at(180) };
            assert!(!refuses(&mut running_until(180), edit_taken_here(at(180)), after));

            let (mut clocks, receiver) = (PeerClocks::default(), NodeId(1));
            let assumed = clocks.offset(receiver, &at(180));
            clocks.note(receiver, after.wall_micros / 1000, &after);
            assert!(clocks.has_corrected(receiver, assumed, &after), "though both clocks jumped alike");
            let call = restamped(&edit_taken_here(at(180)), clocks.offset(receiver, &after), &after);
            assert!(!refuses(&mut running_until(180), call, after));
        }
    }

    #[test]
    fn a_wait_in_the_first_node_is_a_delay_also_if_its_uptime_stood_still() {
        let suspended = Clock { uptime: at(100).uptime, ..at(180) };
        let set_back = Clock { system_micros: at(0).system_micros, ..at(180) };
        for after in [at(180), suspended, set_back] {
            let call = edit_taken_here(at(100));
            let passed_on = restamped(&call, PeerClocks::default().offset(NodeId(1), &after), &after);
            assert!(refuses(&mut running_until(after.uptime.as_secs()), call, after));
            assert!(refuses(&mut running_until(180), passed_on, at(180)));
        }
    }

    /// A decrease that was sent 80 s ago reaches a machine that has just woken. Its votes stood still with its uptime.
    fn late_decrease_after_a_suspension() -> (Call, Clock) {
        let woken = Clock { system_micros: at(180).system_micros, ..at(100) };
        let mut call = Call { held_up_millis: Some(0), ..edit_taken_here(woken) };
        let Action::Edit { edit, .. } = &mut call.action else { unreachable!() };
        *edit = Edit::Change { item: "milk", by: -1 }.encode();
        (call, woken)
    }

    #[test]
    fn a_call_that_seemed_prompt_by_a_slow_vote_is_not_passed_on_as_prompt_once_that_is_put_right() {
        let (call, woken) = late_decrease_after_a_suspension();
        let voted = Clock { wall_micros: at(180).wall_micros, ..woken };
        let passed_on = restamped(&call, PeerClocks::default().offset(NodeId(1), &voted), &voted);
        assert!(refuses(&mut running_until(100), call, voted));
        assert!(refuses(&mut running_until(180), passed_on, at(180)));
    }

    #[test]
    #[should_panic(expected = "the late copy is taken")]
    fn known_issue_a_machine_that_wakes_from_a_suspension_takes_a_late_copy() {
        let (call, woken) = late_decrease_after_a_suspension();
        assert!(refuses(&mut running_until(100), call, woken), "the late copy is taken");
    }

    #[test]
    fn between_nodes_whose_clocks_differ_only_a_delay_keeps_an_edit_out() {
        let (sender, receiver) = (at(100_000), NodeId(1));
        for theirs in [100, 99_920, 99_990, 100_080, 200_000] {
            let is_refused = |clocks: &PeerClocks, delay| {
                let call = restamped(&edit(0, Some(100_000)), clocks.offset(receiver, &sender), &sender);
                let clock =
                    Clock { uptime: Duration::ZERO, passed_everywhere_micros: 0, ..at(theirs + delay) };
                refuses(&mut running_until(0), call, clock)
            };
            let mut clocks = PeerClocks::default();
            let assumed = clocks.offset(receiver, &sender);
            assert!(is_refused(&clocks, 0), "until the receiver has shown its clock");
            clocks.note(receiver, at(theirs).wall_micros / 1000, &sender);
            assert!(clocks.has_corrected(receiver, assumed, &sender), "so the call is passed on again");
            assert!(!clocks.has_corrected(receiver, clocks.offset(receiver, &sender), &sender));
            assert_eq!([0, 80].map(|delay| is_refused(&clocks, delay)), [false, true]);
        }
    }
}
