//! What a node keeps on disk.
//!
//! A [`DataFolder`] holds two things. The [`Log`] takes every change first: it is the only write that an
//! answer waits for. The [`ObjectStore`] takes each shard's changed objects a while later, after which the
//! log may forget them. Neither knows what the bytes mean.
//!
//! Everything read back is checked, and damage is always reported as damage: never as data, and never as
//! the absence of data.

mod disk;
mod folder;
mod log;
mod reclaim;
mod small_file;
mod store;

pub use disk::{
    Disk, FileDisk, OpenFile, SharedDisk, SharedSimulatedDisk, SimulatedDisk, Space, UnreadablePolicy,
};
pub use folder::{DataFolder, FolderError, Identity};
pub use log::{
    Log, LogError, LogEvent, LogOptions, LogStats, LogWriter, Reading, Recovery, Scrubbed, Stripes,
};
pub use store::{ObjectStore, Sizes, StoreError, StoreOptions, StoreStats, patch};
