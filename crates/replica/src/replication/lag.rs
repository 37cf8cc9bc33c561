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
const MAX_LONE_LAG: Duration = Duration::from_secs(10);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

impl Replica {
    /// The peers' streams that are worth waiting for, though they lag.
    pub fn lagging_streams(&self, cx: &Context) -> SmallVec<[Origin; 4]> {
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

    /// How much longer to wait before asking again. Behind full links, an answer is likelier to be late than lost.
    pub fn backoff_for_lag(&self, cx: &Context) -> Duration {
        (4 * self.longest_lag(cx)).min(MAX_BACKOFF)
    }
}

#[test]
fn a_lagging_stream_is_waited_for_unless_it_has_a_gap_or_lags_too_long() {
    use trellis_mesh::NodeId;

    use crate::membership::lives::Life;
    use crate::rig::{ME, Rig, edits};

    let catches_up = |lags_s: [u64; 2], has_gap: bool| {
        let (mut rig, made) = (Rig::new(crate::Tenant::founder(ME)), edits(NodeId(1), 5));
        let origin = made.iter().next().unwrap().origin;
        rig.replica().lives.set(crate::Seat(1), Life::first(0, 1, origin));
        rig.hear(NodeId(1), |it| it.have = if has_gap { made.clone() } else { Default::default() });
        rig.hear(NodeId(2), |it| it.have = made.clone());
        for (node, seconds) in (1..).map(NodeId).zip(lags_s) {
            rig.cx.peers.set_lag(node, Duration::from_secs(seconds));
        }
        rig.wait(1);
        rig.shard.replica.tick_catch_up(&mut rig.cx, true);
        rig.replica().is_catching_up()
    };
    let lags = [[0, 0], [9, 0], [11, 0], [20, 20], [40, 20], [0, 20]];
    assert_eq!(lags.map(|it| catches_up(it, false)), [true, false, true, false, true, true]);
    assert!(catches_up([20, 20], true));
}
