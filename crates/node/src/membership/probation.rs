//! The time for which a node runs a newer build before the cluster finalises the upgrade by itself.
//!
//! Each node counts its own time, by its uptime, so that no wrong clock can shorten it. The count is kept in the data
//! folder, and outlives a restart. It begins again after a longer gap, in which an older build may have run.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use trellis_format::{Format, Formats};
use trellis_storage::DataFolder;

use super::{current, register, upgrade};
use crate::node::Node;
use crate::worker::uptime;

const FILE: &str = "probation";
const LOOK_EVERY: Duration = Duration::from_secs(60);
const LONGEST_GAP: Duration = Duration::from_secs(10 * 60);

#[derive(Serialize, Deserialize)]
struct Note {
    /// The newest that the build supported.
    format: Format,
    served: Duration,
    unix_time: Duration,
}

impl Note {
    /// How much of the probation earlier runs have served.
    fn served_at(&self, unix_time: Duration) -> Duration {
        let is_recent = unix_time.checked_sub(self.unix_time).is_some_and(|gap| gap <= LONGEST_GAP);
        if is_recent && self.format == Formats::SUPPORTED.newest { self.served } else { Duration::ZERO }
    }
}

fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn served_before(folder: &DataFolder) -> Duration {
    let note = folder.read_file(FILE).ok().flatten().and_then(|it| postcard::from_bytes::<Note>(&it).ok());
    note.map_or(Duration::ZERO, |it| it.served_at(unix_time()))
}

/// Ends once the cluster writes this build's newest format.
pub async fn run(node: &Node) {
    let (membership, format) = (&node.membership, Formats::SUPPORTED.newest);
    let length = Duration::from_secs(membership.config().finalise_after_s);
    let (before, began) = (served_before(&membership.folder), uptime());
    if !length.is_zero() {
        membership.reception.set_probation_end(began.saturating_add(length.saturating_sub(before)));
    }
    while current(node).format.written < format {
        let note = Note { format, served: before + (uptime() - began), unix_time: unix_time() };
        let (folder, bytes) =
            (membership.folder.clone(), postcard::to_stdvec(&note).expect("it is in memory"));
        // If it cannot be saved, a restart only makes the probation longer. A disk that hangs must not hold up the map.
        let _ = tokio::task::spawn_blocking(move || folder.replace_file(FILE, &bytes)).await;
        let map = current(node);
        if membership.reception.probation_left() == Some(Duration::ZERO)
            && map.is_seated(node.id, register::shard(&map))
            && upgrade::have_all_ended_probation(node, &map).await
            && let Err(error) = upgrade::finalise(node).await
        {
            tracing::warn!(error.message, "the upgrade is due to be finalised, and will be tried again");
        }
        tokio::time::sleep(if length.is_zero() { LOOK_EVERY } else { LOOK_EVERY.min(length) }).await;
    }
}

#[test]
fn the_count_outlives_a_restart_but_no_gap_or_other_format() {
    let hours = |count: u64| Duration::from_secs(count * 3600);
    let note = Note { format: Formats::SUPPORTED.newest, served: hours(20), unix_time: hours(100) };
    assert_eq!(note.served_at(hours(100) + 2 * LOOK_EVERY), hours(20));
    assert_eq!([hours(99), hours(101)].map(|now| note.served_at(now)), [Duration::ZERO; 2]);
    assert_eq!(Note { format: note.format - 1, ..note }.served_at(hours(100)), Duration::ZERO);
}
