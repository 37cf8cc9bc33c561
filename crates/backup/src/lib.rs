//! Backups: one copy of each shard, taken from a running cluster into a folder.
//!
//! To [`take`] one is to survey every node, and then to ask one replica of each shard for a copy that includes all
//! that the survey found (`protocol`). Each copy is a `stream` of objects and outcomes, and the [`Archive`] holds
//! them with their checksums. The node's side, and the restore, are in `trellis-node`.
//!
//! A backup is no snapshot of one moment: each list is as it was at some time after the backup began.

mod archive;
mod import;
pub mod protocol;
mod replicas;
pub mod stream;
mod take;

pub use archive::{Archive, Draft, Manifest, OLDER_FORMATS};
pub use import::{Importer, Sent};
pub use take::{Source, take};
pub use trellis_replica::Foreign;

/// Is told of each shard that is done, from several threads.
pub type Progress<'a> = &'a (dyn Fn(&stream::Contents) + Sync);
