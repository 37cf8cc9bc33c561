//! A bound on the copies of lists that grew while their requests waited.
//!
//! A node sets memory aside for an answer by the list's size when the request comes. But each of a thousand claims on a
//! small list gets a copy of its own, all at one stroke, and by then the list may have megabytes.

use std::time::Duration;

use foldhash::HashSet;
use trellis_lattice::Key;

/// A node needs no reservation for a view that is this short.
const SHORT_BYTES: usize = 4 << 10;
/// For the copies that nobody has made room for, in each period.
const MAX_BYTES: usize = 4 << 20;
const PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct GrownViews {
    period_ends: Duration,
    bytes: usize,
    /// Each object may have one such copy beyond the bound, so that no other list can keep it from being shown.
    copied: HashSet<Key>,
}

impl GrownViews {
    /// Whether a view of `bytes` may be written for a request that came when it had `expected_bytes`.
    pub fn admits(&mut self, key: &Key, bytes: usize, expected_bytes: usize, now: Duration) -> bool {
        if bytes <= 2 * expected_bytes.max(SHORT_BYTES) {
            return true;
        }
        if now >= self.period_ends {
            *self = Self { period_ends: now + PERIOD, ..Self::default() };
        }
        let is_admitted = self.copied.insert(key.clone()) || self.bytes + bytes <= MAX_BYTES;
        self.bytes += if is_admitted { bytes } else { 0 };
        is_admitted
    }
}

#[test]
fn a_list_that_grew_is_copied_a_few_times_and_keeps_no_other_from_being_shown() {
    let [grown, other] = ["grown", "other"].map(|name| Key::new(trellis_lattice::list::KIND, name));
    let mut views = GrownViews::default();
    let mut copies =
        |key, expected, now| (0..100).filter(|_| views.admits(key, 1 << 20, expected, now)).count();
    assert_eq!(copies(&grown, 100, Duration::ZERO), 4);
    assert_eq!(copies(&grown, 1 << 19, Duration::ZERO), 100);
    assert_eq!(copies(&other, 100, Duration::ZERO), 1);
    assert_eq!(copies(&grown, 100, PERIOD), 4);
}

/// Each that gets no copy is answered with `unknown`. See `journal/bugs/claims-copy-a-growing-list.md`.
#[test]
#[should_panic(expected = "get no list")]
fn known_issue_claims_on_a_list_that_doubles_are_left_in_doubt() {
    let (mut views, key) = (GrownViews::default(), Key::new(trellis_lattice::list::KIND, "grown"));
    let left = (0..10).filter(|_| !views.admits(&key, 1 << 20, 400 << 10, Duration::ZERO)).count();
    assert_eq!(left, 0, "of ten claims, so many get no list");
}
