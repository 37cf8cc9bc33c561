//! The objects whose edits take far more of the host's time than their size suggests.
//!
//! Admission prices a request before it runs, at the one node that takes it. Every replica merges it, though, and some
//! edits move many others. So each replica charges that [excess](trellis_lattice::Object::excess_work) to the object,
//! whichever took the edit, and refuses the object's edits while it is in debt. Merging itself never waits.
//! Its [long steps](crate::object::long_steps) are charged in the same way.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_lattice::Key;

/// Such objects share one part in this many of the host's time. An entry that agrees on the edits may take as much again.
const SHARE: u32 = 8;
/// An object may use so many seconds' share at once. That is enough for an outbox with a thousand edits of one item.
const BURST: Duration = Duration::from_secs(16);
/// One stall that was long, as in a long backlog, must not shut an object for minutes.
const MAX_DEBT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct DearObjects {
    /// When each will have paid for its work so far.
    paid_at: BTreeMap<Key, Duration>,
}

impl DearObjects {
    #[inline]
    pub fn charge(&mut self, key: &Key, work: Duration, now: Duration) {
        if work.is_zero() {
            return;
        }
        self.paid_at.retain(|_, paid_at| *paid_at > now);
        let others = self.paid_at.iter().filter(|(other, paid_at)| *other != key && **paid_at > now + BURST);
        let price = work * SHARE * (1 + others.count() as u32);
        let paid_at = self.paid_at.entry(key.clone()).or_insert(now);
        *paid_at = (*paid_at + price).min(now + BURST + MAX_DEBT);
    }

    #[inline]
    pub fn refuses(&self, key: &Key, now: Duration) -> bool {
        self.paid_at.get(key).is_some_and(|paid_at| *paid_at > now + BURST)
    }
}

#[test]
fn objects_that_take_all_they_can_get_share_an_eighth_of_the_time_and_leave_others_their_edits() {
    let (mut objects, millis) = (DearObjects::default(), Duration::from_millis);
    let (greedy, modest) = ([0, 1, 2, 3].map(|it| Key::new('l', &it.to_string())), Key::new('l', "modest"));
    let mut taken = Duration::ZERO;
    for now in (0..1_000_000).step_by(100).map(millis) {
        for key in greedy.iter().filter(|key| !objects.refuses(key, now)).collect::<Vec<_>>() {
            objects.charge(key, millis(200), now);
            taken += millis(200);
        }
        assert!(!objects.refuses(&modest, now));
        objects.charge(&modest, millis(1), now);
    }
    assert!((millis(110_000)..millis(135_000)).contains(&taken), "{taken:?}");
}
