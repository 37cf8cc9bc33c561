//! The price list. Work is counted in units of about a microsecond of CPU, and memory in bytes.
//!
//! Prices are fixed rather than measured. That saves two readings of the clock for each request, covers what a request
//! costs the other replicas, and does not bill a household for a moment in which the machine was slow.

use trellis_replica::{Action, Presence};

use crate::call::Call;

/// What a connection takes while it waits: its task, and the buffers of TLS and HTTP.
pub const CONNECTION_BYTES: usize = 48 << 10;
/// What an open call or a watch takes, beside its answers.
pub const CALL_BYTES: usize = 6 << 10;
/// What one of many watches in a call takes, beside its name and token.
pub const WATCH_BYTES: usize = 4 << 10;
/// What a pipeline takes beside its call: a batch that is arriving, and the refusals that it may leave unread.
pub const PIPELINE_BYTES: usize = 128 << 10;
/// The same for gRPC's health and reflection, whose buffers we cannot see.
pub const STANDARD_SERVICE_BYTES: usize = 128 << 10;
/// What HTTP/2 keeps until the connection ends, for each of the most calls that were ever open on it at once.
pub const CALL_SLOT_BYTES: usize = 512;
/// What is left of a refused call until the refusal is read.
pub const REFUSAL_BYTES: usize = 2 << 10;

/// What an empty list takes on disk, with the longest name.
pub const STORED_LIST_BYTES: usize = 512;
/// What an edit or a claim takes there beside its own bytes.
const STORED_ROW_BYTES: usize = 64;
/// What each id in its `after` adds to each of its rows.
const STORED_NAME_BYTES: usize = 8;

/// Reading a list from the store. A new list costs the same, since it stays in memory until a checkpoint.
pub const LOAD: u64 = 2000;
/// Taking an HTTP request or a gRPC call in, and checking its credential.
pub const CALL: u64 = 40;
/// The same for a request on a pipeline.
pub const PIPELINED: u64 = 4;
/// The most that a refused request is charged.
pub const MAX_OF_REFUSAL: u64 = 120;

/// It may search the store, and then takes a place in the order to be sure that there is no outcome.
pub const LOOKUP: u64 = 1200;

/// Nearly always it finds nothing to read.
pub const FEED_OF_SHARD: u64 = 10;

pub fn of_call(call: &Call) -> u64 {
    match &call.action {
        Action::Read | Action::Cover => 5,
        // Every replica applies each part, stores each byte, and looks for each id, which each part names anew.
        Action::Edit(request) => {
            let (parts, after) = (u64::from(call.parts), request.after.len() as u64);
            70 + 10 * parts + request.edit.len() as u64 / 32 + (3 + parts) * after
        }
        Action::Order { .. } if call.lost.is_some() => LOOKUP,
        // Every replica logs each byte. One that walks over a long list is charged again once that list is in memory.
        Action::Order { operation, .. } => 80 + operation.len() as u64 / 32,
        Action::OrderedRead => 80,
        Action::Outcome { .. } => LOOKUP,
        // A seek in the store. What it then reads is charged afterwards.
        Action::Names(_) => 150,
        Action::Feed(_) | Action::FeedSince(..) => FEED_OF_SHARD,
    }
}

/// The most that it adds to its list. Even a lookup or an ordered read leaves a new list on the disk.
pub fn stored_bytes(call: &Call) -> Option<usize> {
    match &call.action {
        Action::Read | Action::Cover | Action::Names(_) | Action::Feed(_) | Action::FeedSince(..) => None,
        Action::Edit(request) => {
            let row = STORED_ROW_BYTES + STORED_NAME_BYTES * request.after.len();
            Some(row * usize::from(call.parts) + request.edit.len())
        }
        Action::Order { operation, .. } => Some(STORED_ROW_BYTES + operation.len()),
        Action::OrderedRead | Action::Outcome { .. } => Some(0),
    }
}

const OUTCOME_ROWS_BYTES: usize = 512;

/// What a checkout may leave on the disk for a day.
pub fn receipt_bytes(list: Presence) -> usize {
    OUTCOME_ROWS_BYTES + if let Presence::Cached { view_bytes, .. } = list { view_bytes } else { 0 }
}

/// The bytes of its outcome, if those must be paid for. An outcome is free for an hour, but that hour begins at the
/// time in its id.
pub fn lasting_bytes(action: &Action, now_unix_millis: impl FnOnce() -> u64) -> Option<usize> {
    const FREE_LEAD_MILLIS: u64 = 5 * 60 * 1000;
    let Action::Order { id, operation, .. } = action else { return None };
    (id.unix_millis() > now_unix_millis() + FREE_LEAD_MILLIS).then_some(OUTCOME_ROWS_BYTES + operation.len())
}

/// How long a worker stalls to write a list's view, if that is longer than a usual request waits anyway.
pub fn of_long_view(bytes: usize) -> Option<u64> {
    (bytes >= 256 << 10).then_some(500 + bytes as u64 / 2048)
}

/// Copying, rendering and encrypting. A long answer is dearer, since it keeps a door thread busy for a stretch.
pub fn of_answer(bytes: usize) -> u64 {
    (bytes / 128 + bytes.saturating_sub(64 << 10) / 40) as u64
}

/// Decoding a list that was read, and the neighbours' lists that it pushes out of the cache.
pub fn of_loaded(bytes: usize) -> u64 {
    bytes as u64 / 256
}

/// Dear, since nine bytes can be a frame of HTTP/2, and each frame is work.
pub fn of_socket_read(bytes: usize) -> u64 {
    5 + bytes as u64 / 16
}
