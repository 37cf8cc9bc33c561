//! Telling a peer of the edits that are long on their way to it.
//!
//! Progress travels behind the edits, so a replica whose edits wait in a queue learns nothing of them from that. Only their
//! origin can tell, by the peer's own progress. It then says how far its stream has come, in the order lane.
//!
//! That goes into the peer's report of how far it is behind, and decides nothing.

use std::time::Duration;

use trellis_format::FORMAT_6;
use trellis_lattice::{Dot, Seen};
use trellis_mesh::{Lane, NodeId};

use crate::host::context::Context;
use crate::message::Message;
use crate::replica::Replica;

/// It is said again in each round of progress while it holds. An origin that has lost those edits says nothing.
const HOLDS_FOR: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Overdue {
    /// How many edits had been made here by the last round of progress, and by the one before. A peer that keeps up
    /// has reported the latter by now.
    made: [u64; 2],
    /// The latest edit that each peer has told of, and when.
    told: Vec<(NodeId, Dot, Duration)>,
}

impl Overdue {
    pub fn note(&mut self, now: Duration, from: NodeId, latest: Dot) {
        self.told.retain(|(node, _, at)| *node != from && now < *at + HOLDS_FOR);
        self.told.push((from, latest, now));
    }
}

impl Replica {
    /// Call it once in each round of progress.
    pub fn tell_of_overdue_edits(&mut self, cx: &mut Context) {
        let latest = Dot { origin: self.origin, number: self.streams.have_of(self.origin) };
        let [last_round, due] = self.sources.overdue.made;
        self.sources.overdue.made = [latest.number, last_round];
        for source in self.sources.known.iter().filter(|it| it.progress.have.get(latest.origin) < due) {
            if cx.format() >= FORMAT_6
                && cx.reaches(source.node)
                && self.tenancy.seat_of(source.node).is_some()
            {
                self.send(cx, source.node, Lane::Order, &Message::Overdue(latest));
            }
        }
    }

    /// How many edits peers in reach have that are lacking here, but for those that are coming at the usual pace.
    pub fn edits_behind(&self, cx: &Context) -> u64 {
        let mut theirs = Seen::default();
        for (node, latest, at) in &self.sources.overdue.told {
            if cx.reaches(*node) && cx.since(*at) < HOLDS_FOR {
                theirs.add(*latest);
            }
        }
        for source in self.sources.known.iter().filter(|it| self.is_catching_up() && cx.reaches(it.node)) {
            theirs.join(&source.progress.have);
        }
        let lacking = |dot: Dot| dot.number.saturating_sub(self.streams.have_of(dot.origin));
        theirs.iter().map(lacking).fold(0, u64::saturating_add)
    }
}
