//! What a shard keeps on disk.
//!
//! Every change to its state is first a [`record`] in the node's log. Now and then a [`checkpoint`] writes
//! the objects that changed to the store, in one atomic [`job`], after which the log before it is not
//! needed. A start [replays](crate::recovery::replay) the records since the last checkpoint.
//! A [`backup`] is a checkpoint that has caught up first.

pub mod backup;
pub mod checkpoint;
pub mod digest;
pub mod id_blocks;
pub mod job;
pub mod pace;
pub mod read;
pub mod record;
