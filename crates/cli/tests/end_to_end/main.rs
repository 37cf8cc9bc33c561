//! Trellis from outside: real processes, real disks, and real cuts between five regions.
//!
//! Each test has a cluster to itself while it runs, and only as many run at once as the machine has
//! room for. They check answers, never times. A failing test prints the end of every node's log.

mod harness;

mod answers;
#[cfg(target_os = "linux")]
mod attacks;
mod backups;
mod bad_input;
mod batches;
#[cfg(target_os = "linux")]
mod catching_up;
mod claims;
mod cluster_header;
mod concurrent;
mod counters;
mod damage;
mod demo;
mod descriptions;
mod disks;
mod edits;
mod erasing;
mod feed;
mod fields;
mod grpc;
mod identity;
mod ids;
mod imports;
mod limits;
mod listing;
mod many_watches;
mod members;
mod operating;
mod ordered;
mod partitions;
mod receipts;
mod restarts;
mod rust_client;
mod security;
mod seen;
mod serve;
mod sharding;
mod shared_watches;
mod tokens;
mod verbs;
mod watches;
