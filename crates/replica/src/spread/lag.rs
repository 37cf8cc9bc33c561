//! Telling a stream that waits at a full link from one that is broken.
//!
//! Other peers report edits that the stream has yet to bring. A catch-up would fetch their whole objects, over links that
//! have no room for the edits alone, and the edits would still come afterwards.

use std::time::Duration;

use smallvec::SmallVec;
use trellis_lattice::Origin;

use crate::host::context::Context;
use crate::replica::Replica;

const MAX_LAG: Duration = Duration::from_secs(30);
/// If only one link is full, a catch-up is a way round it.
const MAX_LONE_LAG: Duration = Duration::from_secs(3);

impl Replica {
    /// The peers' streams that are worth waiting for, though they lag.
    pub(super) fn lagging_streams(&self, cx: &Context) -> SmallVec<[Origin; 4]> {
        let lagging = || self.sources.known.iter().filter(|source| !cx.peers.lag(source.node).is_zero());
        let max_lag = if lagging().count() > 1 { MAX_LAG } else { MAX_LONE_LAG };
        let awaited = lagging().filter(|source| cx.peers.lag(source.node) <= max_lag).filter_map(|source| {
            let origin = self.lives.origin(self.tenancy.seat_of(source.node)?);
            // Its progress travels behind its changes, so any that it names are here or lost.
            let sent = source.progress.have.get(origin).max(self.streams.last_early(origin));
            (sent < self.streams.next_of(origin).number).then_some(origin)
        });
        awaited.collect()
    }

    /// For how long what a change lacks may yet be waiting at some link.
    pub(super) fn longest_lag(&self, cx: &Context) -> Duration {
        let lags = self.sources.known.iter().map(|source| cx.peers.lag(source.node));
        lags.max().unwrap_or_default().min(MAX_LAG)
    }
}
