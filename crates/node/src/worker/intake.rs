//! The order in which a worker takes the next few calls.
//!
//! Reads come first, so that each kind's code is run while it is warm. No call overtakes an earlier one for its list.

use smallvec::SmallVec;
use trellis_replica::{Action, PREFETCHED};

use super::Worker;
use super::calls::Calls;

/// Of a batch in the intake, and of a call in that.
type Places = SmallVec<[(u8, u8); PREFETCHED]>;

const _: () = assert!(PREFETCHED <= 1 << u8::BITS);

impl Worker {
    /// Takes up to [`PREFETCHED`] calls off the front of the intake.
    pub(super) fn admit_window(&mut self) {
        let mut intake = std::mem::take(&mut self.intake);
        let order = reads_first(intake.iter().map(|(.., calls)| calls));
        self.host.prefetch(order.iter().map(|&(batch, call)| {
            let (label, key, action) = intake[batch.into()].2.peek(call.into());
            (label.shard, key, action)
        }));
        for &(batch, call) in &order {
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
            if matches!(action, Action::Read) && !later_lists.contains(&label.list) {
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

#[test]
fn reads_go_first_but_overtake_nothing_of_their_own_list() {
    use trellis_replica::{RequestId, ShardId, Token};
    let batch = |calls: &[(u64, bool)]| {
        let mut batch = Calls::default();
        for &(list, is_read) in calls {
            let edit = Action::edit(RequestId([0; 16]), Default::default());
            let (key, action) =
                (trellis_lattice::Key::new('l', ""), if is_read { Action::Read } else { edit });
            let label = super::calls::Label { tag: 0, shard: ShardId(0), list };
            batch.push(label, crate::call::Call::new(key, Token::default(), action), 1);
        }
        batch
    };
    let mixed = [batch(&[(1, true), (1, false), (2, true)]), batch(&[(1, true), (2, false), (3, true)])];
    assert_eq!(reads_first(mixed.iter())[..], [(0, 0), (0, 2), (1, 2), (0, 1), (1, 0), (1, 1)]);
    let long = [batch(&[(1, false); PREFETCHED - 1]), batch(&[(2, true); 2]), batch(&[(3, true)])];
    let order = reads_first(long.iter());
    assert_eq!((order.len(), order[0], order[1]), (PREFETCHED, (1, 0), (0, 0)));
}
