//! What users are promised of a quantity. Unlike the [oracle](crate::oracle), it knows nothing of places.
//!
//! An item shows what its standing edits come to, one after another, in some order in which each decrease follows the
//! increases that it has seen, and each increase the decreases. So a session that has an item to itself gets its own order, and no decrease takes an add that came after it.
//!
//! In format 6 it shows just the most that they can come to in an order in which each decrease follows what it has seen.

use std::collections::{BTreeMap, BTreeSet};

use crate::oracle::Op;

/// Orders are tried for up to so many edits, unless there are few.
const MAX_STATES: usize = 300;
const MAX_DECREASES: usize = 8;

/// An edit and its round. A set is a rival only of the sets of its own.
pub type Step = (Op, usize);
/// Each round's largest set.
type Largest = BTreeMap<usize, i64>;

/// The most of the [`quantities`], if only the decreases must follow what they have seen.
///
/// Some order that comes to the most has a last stop at zero, and all the increases after that. So it tries each set of
/// decreases as those after the stop, with all the increases that no other has seen.
pub fn most(ops: &[Step], follows: impl Fn(usize, usize) -> bool) -> Option<i64> {
    let (increases, decreases): (Vec<_>, Vec<_>) = (0..ops.len()).partition(|at| ops[*at].0.is_increase());
    if decreases.len() > MAX_DECREASES {
        return None;
    }
    let seers =
        |at: &usize| decreases.iter().enumerate().filter(|it| follows(*it.1, *at)).map(|it| 1 << it.0).sum();
    let seers: Vec<u32> = increases.iter().map(seers).collect();
    let quantity = |late: u32| {
        let is_early = |at: usize| match increases.binary_search(&at) {
            Ok(nth) => seers[nth] & !late != 0,
            Err(_) => late & 1 << decreases.binary_search(&at).unwrap() == 0,
        };
        let all = || increases.iter().chain(&decreases).copied();
        let order = all().filter(|at| is_early(*at)).chain(all().filter(|at| !is_early(*at)));
        order.fold((0, Largest::new()), |state, at| after(state, ops[at])).0
    };
    (0..1 << decreases.len()).map(quantity).max()
}

/// The quantity and the largest sets, after one more edit.
fn after((quantity, mut largest): (i64, Largest), (op, round): Step) -> (i64, Largest) {
    match op {
        Op::Change(by) => ((quantity + by).max(0), largest),
        Op::Set(to) => {
            let rival = largest.entry(round).or_default();
            let above = (to - *rival).max(0);
            *rival += above;
            (quantity + above, largest)
        }
        _ => unreachable!("only these have a quantity"),
    }
}

/// None if there are too many orders to try. `follows` says whether its first edit has seen its second.
pub fn quantities(ops: &[Step], follows: impl Fn(usize, usize) -> bool) -> Option<BTreeSet<i64>> {
    let all = || 0..ops.len();
    if ops.len() > 64 {
        return None;
    }
    let earlier = all().map(|at| all().filter(|it| follows(at, *it)).map(|it| 1 << it).sum());
    let earlier: Vec<u64> = earlier.collect();
    // The edits so far, their quantity, and their largest set.
    let mut states = BTreeSet::from([(0_u64, 0, Largest::new())]);
    for _ in ops {
        let mut next = BTreeSet::new();
        for (done, quantity, largest) in states {
            for at in all().filter(|at| done & 1 << at == 0 && earlier[*at] & !done == 0) {
                let (quantity, largest) = after((quantity, largest.clone()), ops[at]);
                next.insert((done | 1 << at, quantity, largest));
            }
        }
        states = Some(next).filter(|it| it.len() <= MAX_STATES)?;
    }
    Some(states.into_iter().map(|(_, quantity, _)| quantity).collect())
}
