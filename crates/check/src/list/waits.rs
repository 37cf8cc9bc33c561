//! The two promises about time. A paused node or a busy recorder breaks them through no fault of the store's, and a
//! history cannot tell which it was, so misses are counted and are no violations.

use trellis_api::ErrorCode;

use super::timeline::Timeline;
use crate::circumstances::{Circumstances, Side};
use crate::history::{Answer, Code};
use crate::report::Waits;

/// The promised five seconds, and a little for the way there and back.
const LONGEST_WAIT_US: u64 = 5_250_000;
const OLD_CUT_US: u64 = 3_000_000;
const PROMPT_REFUSAL_US: u64 = 1_000_000;

pub fn count(timeline: &Timeline, run: &Circumstances, waits: &mut Waits) {
    for (_, attempt) in
        timeline.iter().filter(|(_, it)| it.answer != Answer::None && !it.route.through_library)
    {
        let waited_us = attempt.answered_us.saturating_sub(attempt.sent_us);
        waits.answered_too_late += u64::from(waited_us > LONGEST_WAIT_US);
        let is_old = |side: &Side| {
            side.is_minority()
                && run.precedes(side.since_us.saturating_add(OLD_CUT_US), attempt.sent_us)
                && run.precedes(attempt.sent_us.saturating_add(PROMPT_REFUSAL_US), side.until_us)
        };
        if attempt.call.is_ordered() && run.sides_of(attempt).any(is_old) {
            let is_unknown = attempt.answer == Answer::Error(Code(ErrorCode::Unknown));
            waits.asked_of_a_minority += 1;
            waits.not_refused_in_time += u64::from(is_unknown || waited_us > PROMPT_REFUSAL_US);
        }
    }
}
