//! The time in ids.
//!
//! Nodes judge an id by the time in it, so a device whose clock is hours off could never claim anything. Ids
//! therefore take the nodes' time. But a node's clock can be wrong too, so it is the median that counts.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use uuid::{Uuid, Variant, Version};

/// Clocks that are this close agree. It is far more than an answer is usually under way.
const TOLERANCE_MILLIS: i64 = 5000;

/// Ends each id of one client, so that a node can tell that no other client's edit is a copy of one of its own.
#[derive(Clone, Copy)]
struct Mark(u32);

impl Default for Mark {
    fn default() -> Self {
        Self(0xb500_0000 | rand::random::<u32>() >> 11)
    }
}

/// A fresh UUIDv7 in text, by this device's clock. [`crate::Client::new_id`] corrects that clock.
pub fn new_id() -> String {
    static MARK: LazyLock<Mark> = LazyLock::new(Mark::default);
    id_at(device_millis(), *MARK)
}

fn id_at(unix_millis: i64, mark: Mark) -> String {
    // `Uuid::now_v7` takes a process-wide lock and a system call, for an order within the millisecond that we don't need.
    let mut random: [u8; 10] = rand::random();
    random[6..].copy_from_slice(&mark.0.to_be_bytes());
    let id = uuid::Builder::from_unix_timestamp_millis(unix_millis as u64, &random).into_uuid();
    id.hyphenated().encode_lower(&mut Uuid::encode_buffer()).to_owned()
}

/// `None` if no node would take this for an id.
pub(crate) fn parse_id(text: &str) -> Option<Uuid> {
    let is_v7 =
        |id: &Uuid| id.get_version() == Some(Version::SortRand) && id.get_variant() == Variant::RFC4122;
    Uuid::try_parse(text).ok().filter(is_v7)
}

pub(crate) fn millis_of(id: &str) -> u64 {
    parse_id(id).map_or(0, |id| (id.as_u128() >> 80) as u64)
}

fn device_millis() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64
}

/// How far a node's clock is at least ahead of ours, if it showed this at some time within the last `round_trip`.
pub(crate) fn lead_of(node_millis: u64, round_trip: Duration) -> i64 {
    let (node, now) = (node_millis as i64, device_millis());
    node.saturating_sub(node.clamp(now - round_trip.as_millis() as i64, now))
}

/// A moment on both of the device's clocks: the monotonic one stops while it sleeps, and the other can be set back.
#[derive(Clone, Copy)]
pub(crate) struct Moment(Instant, SystemTime);

impl Moment {
    pub fn now() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    /// By whichever clock makes it older.
    fn age(&self) -> Duration {
        self.0.elapsed().max(self.1.elapsed().unwrap_or_default())
    }
}

/// This device's clock, corrected by those of the nodes.
#[derive(Default)]
pub(crate) struct Clock {
    correction_millis: AtomicI64,
    mark: Mark,
}

impl Clock {
    /// Takes each node's [`lead_of`]. Says whether all of them agree with the device.
    pub fn correct(&self, mut leads: Vec<i64>) -> bool {
        leads.sort_unstable();
        let middle = leads.get(leads.len().saturating_sub(1) / 2..=leads.len() / 2).unwrap_or_default();
        // The device breaks a tie.
        if let Some(&median) = middle.iter().min_by_key(|lead| lead.unsigned_abs()) {
            self.correction_millis.store(if agrees(median) { 0 } else { median }, Relaxed);
        }
        leads.into_iter().all(agrees)
    }

    pub fn new_id(&self) -> String {
        id_at(self.now_millis(), self.mark)
    }

    /// An id of this time, or of the present if that is later.
    pub fn new_id_from(&self, unix_millis: u64) -> String {
        id_at(self.now_millis().max(unix_millis as i64), self.mark)
    }

    pub fn new_id_after(&self, id: &str) -> String {
        self.new_id_from(millis_of(id) + 1)
    }

    /// Whether an id that we made within this time would now be given quite another one.
    pub fn has_moved_since(&self, id: Uuid, within: Duration) -> bool {
        let age = self.age_millis(id);
        !agrees(age - age.clamp(0, within.as_millis() as i64))
    }

    /// An id's time is cut down to the millisecond.
    pub fn predates(&self, id: &str, moment: &Moment) -> bool {
        parse_id(id).is_some_and(|id| self.age_millis(id) - 1 > moment.age().as_millis() as i64)
    }

    pub fn age_millis(&self, id: Uuid) -> i64 {
        self.now_millis() - (id.as_u128() >> 80) as i64
    }

    fn now_millis(&self) -> i64 {
        device_millis().saturating_add(self.correction_millis.load(Relaxed)).max(0)
    }
}

fn agrees(lead_millis: i64) -> bool {
    (-TOLERANCE_MILLIS..=TOLERANCE_MILLIS).contains(&lead_millis)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: i64 = 86_400_000;

    fn correction(leads: &[i64]) -> i64 {
        let clock = Clock::default();
        clock.correct(leads.to_vec());
        clock.correction_millis.into_inner()
    }

    #[test]
    fn ids_are_distinct_and_of_version_seven() {
        let id = new_id();
        assert!(parse_id(&id).is_some());
        assert_ne!(id, new_id());
    }

    #[test]
    fn most_nodes_outvote_the_device_and_the_device_breaks_a_tie() {
        assert_eq!(correction(&[]), 0);
        assert_eq!(correction(&[40, -900, 3000]), 0);
        assert_eq!(correction(&[DAY]), DAY);
        assert_eq!(correction(&[DAY, 0]), 0);
        assert_eq!(correction(&[-DAY, 0]), 0);
        assert_eq!(correction(&[-DAY, 30 * DAY, -DAY]), -DAY);
    }

    #[test]
    fn an_answer_that_was_long_under_way_says_nothing_against_the_device() {
        let an_hour_ago = (device_millis() - 3_600_000) as u64;
        assert_eq!(lead_of(an_hour_ago, Duration::from_secs(4000)), 0);
        assert!(lead_of(an_hour_ago, Duration::from_secs(1)) < -3_500_000);
    }
}
