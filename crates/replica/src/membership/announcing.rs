//! When a seat's heir may begin to take edits.
//!
//! An earlier tenant that has not heard of the move still answers polls for its region. An operation that went by its word
//! would miss the heir's edits, and name no region as unheard. So the heir waits until one of two things holds:
//!
//! - Every earlier tenant has said that it has left, and so reports no more.
//! - No leader that has yet to hear of the heir can get an entry committed. A leader that has heard takes no offer or report
//!   from an earlier tenant. A coordinator gets that leader's entry only once it has heard too, and then
//!   [disregards](super::lives::Lives::learnt_since) that tenant's report.
//!
//! To have rejoined is not enough. That takes three of the four other seats, and the fourth may be the leader.

use trellis_mesh::NodeId;

use crate::host::context::Context;
use crate::replica::Replica;

impl Replica {
    /// The map drops the succession only once this is false, which is how a restart knows of it.
    pub fn is_unannounced_heir(&self, cx: &Context) -> bool {
        let is_new = self.tenancy.seat.is_some_and(|seat| self.tenancy.tenant(seat).succession.is_some());
        let is_silent = |node: &NodeId| {
            self.last_word_of(*node).is_some() || self.has_ever_rejoined() && cx.destroyed.contains(node)
        };
        is_new && !self.standing.is_known_to_leaders && !self.tenancy.own_predecessors().iter().all(is_silent)
    }

    /// Once it has rejoined, any later term than its own needs the vote of a seat that knows it. An entry that is committed
    /// in its own term rules out the earlier ones. That term's leader knows it too, since Raft's messages count only between
    /// replicas that know the same lives. After a restart the entry shows as much, unless it is from an earlier tenancy.
    pub fn note_if_leaders_know_it(&mut self) {
        self.standing.is_known_to_leaders = self.standing.is_known_to_leaders
            || self.has_ever_rejoined()
                && self.group.has_committed_in_term()
                && (self.group.leader().is_some() || !self.standing.past.has_log_of_earlier_tenancy());
    }

    fn has_ever_rejoined(&self) -> bool {
        self.standing.disk.founded || self.is_rejoined()
    }
}
