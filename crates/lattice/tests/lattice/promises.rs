//! What users are promised of a quantity. Unlike the [oracle](crate::oracle), it knows nothing of places.
//!
//! An item shows what its standing edits come to, one after another, in some order in which each decrease follows the
//! increases that it has seen, and each increase the decreases. So a session that has an item to itself gets its own order, and no decrease takes an add that came after it.

use std::collections::BTreeSet;

use crate::oracle::Op;

/// Orders are tried for up to so many edits, unless there are few.
const MAX_STATES: usize = 300;

/// None if there are too many orders to try. `follows` says whether its first edit has seen its second.
pub fn quantities(ops: &[Op], follows: impl Fn(usize, usize) -> bool) -> Option<BTreeSet<i64>> {
    let all = || 0..ops.len();
    if ops.len() > 64 {
        return None;
    }
    let earlier = all().map(|at| all().filter(|it| follows(at, *it)).map(|it| 1 << it).sum());
    let earlier: Vec<u64> = earlier.collect();
    // The edits so far, their quantity, and their largest set.
    let mut states = BTreeSet::from([(0_u64, 0, 0)]);
    for _ in ops {
        let mut next = BTreeSet::new();
        for (done, quantity, largest) in states {
            for at in all().filter(|at| done & 1 << at == 0 && earlier[*at] & !done == 0) {
                next.insert(match ops[at] {
                    Op::Change(by) => (done | 1 << at, (quantity + by).max(0), largest),
                    Op::Set(to) => (done | 1 << at, quantity + (to - largest).max(0), to.max(largest)),
                    _ => unreachable!("only these have a quantity"),
                });
            }
        }
        states = Some(next).filter(|it| it.len() <= MAX_STATES)?;
    }
    Some(states.into_iter().map(|(_, quantity, _)| quantity).collect())
}
