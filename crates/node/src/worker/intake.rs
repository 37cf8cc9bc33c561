//! The order in which a worker takes the next few calls, and asks for their memory.
//!
//! Reads come first, so that each kind's code is run while it is warm. No call overtakes an earlier one for its list.
//! Memory is asked for a few calls ahead, so that it arrives while the calls in between are worked on.

use std::collections::VecDeque;
use std::time::Duration;

use smallvec::SmallVec;
use trellis_replica::{Action, PREFETCHED, Stage};

use super::Worker;
use super::calls::Calls;
use super::replies::ReplyId;

type Intake = VecDeque<(ReplyId, Duration, Calls)>;

/// Of a batch in the intake, and of a call in that.
type Places = SmallVec<[(u8, u8); PREFETCHED]>;

const _: () = assert!(PREFETCHED <= 1 << u8::BITS);

impl Worker {
    /// Takes up to [`PREFETCHED`] calls off the front of the intake.
    pub(super) fn admit_window(&mut self) {
        let mut intake = std::mem::take(&mut self.intake);
        let order = reads_first(intake.iter().map(|(.., calls)| calls));
        let ask = |worker: &Self, intake: &Intake, stage, at: usize| {
            if let Some(&(batch, call)) = order.get(at) {
                let (label, key, action) = intake[batch.into()].2.peek(call.into());
                worker.host.prefetch_stage(stage, label.shard, key, action);
            }
        };
        let (piped, all) = (trellis_replica::trial(4), trellis_replica::trial(8));
        if piped {
            let n = order.len();
            (0..if all { 4 } else { n }).for_each(|at| ask(self, &intake, Stage::Shard, at));
            (0..if all { 3 } else { n }).for_each(|at| ask(self, &intake, Stage::Place, at));
            (0..2).for_each(|at| ask(self, &intake, Stage::Slot, at));
            ask(self, &intake, Stage::Contents, 0);
        } else {
            self.host.prefetch(intake.iter().flat_map(|(.., calls)| (0..calls.len()).map(|at| calls.peek(at))).map(|(l, k, a)| (l.shard, k, a)));
        }
        for (at, &(batch, call)) in order.iter().enumerate() {
            if piped {
                if all {
                    ask(self, &intake, Stage::Shard, at + 4);
                    ask(self, &intake, Stage::Place, at + 3);
                }
                ask(self, &intake, Stage::Slot, at + 2);
                ask(self, &intake, Stage::Contents, at + 1);
            }
            let (reply, arrived, calls) = &mut intake[batch.into()];
            let (request, sealed) = calls.take(call.into());
            self.admit(*reply, *arrived, request, sealed);
        }
        let mut taken = order.len();
        while let Some((.., calls)) = intake.pop_front_if(|(.., calls)| calls.len() <= taken) {
            taken -= calls.len();
        }
        intake.front_mut().into_iter().for_each(|(.., calls)| calls.drop_front(taken));
        self.intake = intake;
    }
}

/// The places of the first [`PREFETCHED`] calls.
fn reads_first<'a>(batches: impl Iterator<Item = &'a Calls>) -> Places {
    let (mut first, mut later, mut later_lists) =
        (Places::new(), Places::new(), SmallVec::<[u64; PREFETCHED]>::new());
    for (batch, calls) in batches.enumerate() {
        for call in 0..calls.len().min(PREFETCHED - first.len() - later.len()) {
            let ((label, _, action), place) = (calls.peek(call), (batch as u8, call as u8));
            if trellis_replica::trial(2) && matches!(action, Action::Read) && !later_lists.contains(&label.list) {
                first.push(place);
            } else {
                later.push(place);
                later_lists.push(label.list);
            }
        }
    }
    first.extend_from_slice(&later);
    first
}
