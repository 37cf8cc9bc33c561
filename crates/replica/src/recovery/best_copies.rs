//! After a majority's loss, the first leader catches up from every other copy before it opens its term.
//!
//! It was elected for its log. But a fetch carries an object past its replica's log, and a node without a seat has no vote. So
//! some copy may have turns that no log has. If the leader gave those out again, that copy would skip them, and differ for good.

use std::time::Duration;

use trellis_mesh::NodeId;

use crate::host::context::Context;
use crate::replica::Replica;

/// The replica that dates a loss may not be the one whose clock gives the next term.
const CLOCK_SLACK_SECS: u64 = 10;
/// From the opening of that term until a follower knows of the snapshot.
const SNAPSHOT_WITHIN: Duration = Duration::from_secs(5);

/// The peers that the leader of `term` has yet to catch up from.
#[derive(Default)]
pub struct BestCopies {
    term: u64,
    ungathered: Vec<NodeId>,
}

impl Replica {
    /// Terms go on from the time of such a loss, in seconds.
    fn awaits_first_term_since_loss(&self) -> bool {
        let first_term = (self.losses.epoch() / 1000).saturating_sub(CLOCK_SLACK_SECS);
        (self.group.log().era + 1..=self.group.term()).contains(&first_term)
    }

    pub fn tick_best_copies(&mut self, cx: &Context) {
        if self.awaits_first_term_since_loss() {
            self.standing.awaited_first_term_at = Some(cx.now());
        }
    }

    /// Whether the leader may be about to bring turns that this replica lacks though it has passed their indexes.
    pub(super) fn awaits_best_copies(&self, cx: &Context) -> bool {
        self.awaits_first_term_since_loss()
            || self.standing.awaited_first_term_at.is_some_and(|at| cx.since(at) < SNAPSHOT_WITHIN)
    }

    /// Whether it has just moved its log, and a follower is still catching up. That one would miss the entry of its own claim.
    pub fn awaits_followers_after_loss(&self, cx: &Context) -> bool {
        self.standing.awaited_first_term_at.is_some_and(|at| cx.since(at) < SNAPSHOT_WITHIN)
            && self.group.leading_term().is_some()
            && self.group.has_a_follower_without_its_log()
    }

    /// For a leader that has yet to open its term. A damaged replica's objects are left to its repair, which may need the term.
    pub(super) fn has_gathered_best_copies(&mut self, cx: &Context) -> bool {
        if !self.awaits_first_term_since_loss() || self.damage.exists() {
            self.standing.best_copies = BestCopies::default();
            return true;
        }
        let (term, copies) = (self.group.term(), &mut self.standing.best_copies);
        if copies.term != term {
            *copies = BestCopies { term, ungathered: self.sources.known.iter().map(|it| it.node).collect() };
        }
        copies.ungathered.retain(|node| {
            let progress = self.sources.get(*node).map(|it| &it.progress);
            cx.reaches(*node) && progress.is_some_and(|it| !it.damaged && !it.has_fragments.any())
        });
        copies.ungathered.is_empty()
    }

    /// Just before it opens its term. The followers get what it has gathered by way of a snapshot.
    pub fn pass_on_best_copies(&mut self) {
        if std::mem::take(&mut self.standing.best_copies).term == self.group.term() {
            self.plan_to_move_log();
        }
    }

    /// The peers from which it must catch up, though it may lack no edit.
    pub fn copies_to_gather(&self) -> &[NodeId] {
        let BestCopies { term, ungathered } = &self.standing.best_copies;
        if Some(*term) == self.group.leading_term() { ungathered } else { &[] }
    }

    /// A catch-up has compared every object, or found that it has none.
    pub fn note_gathered(&mut self, source: NodeId) {
        self.standing.best_copies.ungathered.retain(|node| *node != source);
    }
}
