//! The protocol of Trellis, with no I/O: time, messages and finished writes go into a [`Host`], and
//! frames, log batches, store jobs and answers come out.
//!
//! | Folder | Its idea |
//! |---|---|
//! | `host` | One thread's shards, and the gate that lets nothing out before the log is synced |
//! | `object` | One cached object, its history, and whatever waits on it |
//! | `replication` | Edits and reads, and the live streams that carry edits to the peers |
//! | `catch_up` | Listing and fetching the objects that a replica has missed |
//! | `claims` | Ordered operations: offers, witnesses, the leader, and applying entries |
//! | `raft` | The shard's Raft group, its log and its elections |
//! | `gc` | Garbage collection, behind points that every replica has passed |
//! | `feed` | The shard's part in the feed of receipts |
//! | `membership` | Incarnations, and handing a replica over to another node |
//! | `disk` | Log records, checkpoints and backups |
//! | `recovery` | Replaying and rejoining after a start, and getting back what a disk has lost |
//!
//! State lives at three levels. [`Context`](host::context::Context) is shared by a host's shards, a
//! [`Replica`](replica::Replica) is one shard's protocol state, and a [`Slot`](object::slot::Slot) is one
//! object. A [`Visit`](object::visit::Visit) borrows all three, to do one task.

mod catch_up;
mod claims;
mod disk;
mod erasures;
mod feed;
#[cfg(test)]
mod fixtures;
mod gc;
mod host;
mod id_times;
mod membership;
mod message;
mod names;
mod object;
mod placement;
mod raft;
pub mod receipts;
mod recovery;
mod replica;
mod replication;
mod request;
#[cfg(test)]
mod rig;
mod shard;
pub mod store;
mod wire;

pub use crate::recovery::lineage::lineage_of;
pub use disk::backup;
pub use disk::checkpoint::discard_shard;
pub use disk::digest::{Digest, InMemory, Unstored, stored_frontier};
pub use disk::job::{Done, Job, JobKind};
pub use feed::{FeedCursor, FeedFrom, FeedPage};
pub use host::Host;
pub use host::foreign::Foreign;
pub use host::import::{Import, Imported};
pub use host::kinship::{Descent, Relation};
pub use host::long_objects::CopiedBytes;
pub use host::notices::{Cause, Notice, Revision};
pub use host::outbox::{BatchId, Output};
pub use host::prefetch::PREFETCHED;
pub use host::settings::{Limits, MAX_ID_LEAD, Settings};
pub use host::status::{Counters, ObjectStatus, ShardStatus, Status};
pub use host::usage::Usage;
pub use id_times::IdTimes;
pub use names::NamesFrom;
pub use object::fingerprint::Fingerprint;
pub use placement::{RunId, Seat, Seats, ShardId, Succession, Tenant};
pub use recovery::DamageStatus;
pub use recovery::old_disk::FilesId;
pub use request::{
    Action, Answer, EditBytes, EditRequest, Frontier, Outcome, Presence, Refusal, Request, RequestId,
    SyncLevel, Ticket, Token, View,
};

pub use replica::node_of;
pub use shard::plain_edit::HeldAnswer;
pub use shard::readable::Readable;
pub use wire::{
    Fact, LoggedEdits, describe_batch, describe_frame, edits_of_batch, facts_of_batch, is_message_name,
    is_urgent, message_name, retirements_of_batch, split,
};

/// No term, index or count of starts gets this far, so counting on from one below it cannot overflow.
const MAX_COUNT: u64 = 1 << 62;

/// Seeded by the host, so that a simulated run repeats exactly and a client cannot aim at a bucket.
type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

/// For a set that is nearly always empty. One that ever held anything keeps a node, which `remove` would wait for.
fn remove_rare<T: Ord>(set: &mut std::collections::BTreeSet<T>, member: &T) {
    if !set.is_empty() {
        set.remove(member);
    }
}
pub use host::prefetch::Stage;
pub static TRIAL: std::sync::atomic::AtomicU32 = std::sync::atomic::AtomicU32::new(u32::MAX);
#[inline]
pub fn trial(bit: u32) -> bool {
    TRIAL.load(std::sync::atomic::Ordering::Relaxed) & bit != 0
}
