//! Replicas tell each other how far they have come, until they agree. A quiet shard says nothing.
//!
//! Most folders have a part in that [`Progress`], and do their slow chores in its rounds.

use std::time::Duration;

use trellis_mesh::{Lane, NodeId};

use crate::Seats;
use crate::host::context::Context;
use crate::message::Message;
use crate::replica::Replica;
use crate::replication::baseline::BaselineId;
use crate::replication::progress::{Progress, Source};

const EVERY: Duration = Duration::from_secs(1);
/// A node that is neither in the map nor heard from is no longer spoken to.
const FORGET_AFTER: Duration = Duration::from_secs(10);

impl Replica {
    pub fn progress(&self) -> Progress {
        let is_ahead_of_log = self.sources.copied >= self.group.applied().max(1);
        Progress {
            have: self.streams.have(),
            copied: self.copied(),
            copying_to: self.catch_up.target_index().or(is_ahead_of_log.then_some(self.sources.copied)),
            is_copying: self.catch_up.is_copying,
            resends_from: self.sent.oldest(self.origin),
            lives: self.lives.digest(),
            seated: self.tenancy.seat.is_some(),
            tenancies: match self.tenancy.seat {
                Some(_) => Vec::new(),
                None => self.tenancy.seats().iter().map(|seat| self.tenancy.since(seat)).collect(),
            },
            passed_edits: self.stability.passed_edits(),
            ..self.condition()
        }
    }

    /// Whether `node` is known to be where this replica is.
    fn agrees_with(&self, node: NodeId, mine: &Progress) -> bool {
        self.sources.get(node).is_some_and(|Source { progress: theirs, .. }| {
            let is_level = !mine.seated
                || self.tenancy.seat_of(node).is_none()
                || (theirs.copied, theirs.lives) == (mine.copied, mine.lives);
            theirs.have == mine.have && is_level && self.is_reconciled_with(node, mine, theirs)
        })
    }

    fn correspondents(&self, cx: &Context) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.tenancy.listeners().chain(self.tenancy.predecessors()).collect();
        nodes.extend(self.sources.known.iter().map(|source| source.node));
        nodes.sort_unstable();
        nodes.dedup();
        nodes.retain(|node| *node != cx.settings.node && cx.reaches(*node));
        nodes
    }

    pub fn has_news(&self, cx: &Context) -> bool {
        let mine = self.progress();
        self.sources.known.iter().any(|source| source.owed_reply && cx.reaches(source.node))
            || self.checkpoints.salvage.has_gaps()
            || self.correspondents(cx).into_iter().any(|node| !self.agrees_with(node, &mine))
    }

    pub fn tick_progress(&mut self, cx: &mut Context, arrived: Seats) {
        if cx.now() < self.sources.next_round && arrived.is_empty() {
            return;
        }
        self.sources.next_round = cx.now() + EVERY;
        let tenancy = &self.tenancy;
        self.sources
            .known
            .retain(|source| tenancy.names(source.node) || cx.since(source.heard) < FORGET_AFTER);
        self.compare_earlier_edits(cx);
        // A cold list makes strays of the edits behind it, for one turn. Left for after the report, they would void it.
        self.tick_strays(cx);
        let mine = self.progress_for_peers(cx);
        for node in self.correspondents(cx) {
            let wants_reply = !self.agrees_with(node, &mine);
            self.share_losses(cx, node, &mine);
            let source = self.sources.known.iter_mut().find(|source| source.node == node);
            if source.is_some_and(|source| std::mem::take(&mut source.owed_reply)) || wants_reply {
                let mut progress = Progress { wants_reply, ..mine.clone() };
                let baseline = self.abbreviate_for(cx, node, Lane::Live, &mut progress.have);
                self.send(cx, node, Lane::Live, &Message::Progress(progress, baseline));
            }
        }
        self.tell_of_overdue_edits(cx);
        self.streams.forget_old(cx.now(), self.catch_up.pull().is_some() || self.catch_up.has_had_a_round());
        self.stored_ahead.forget_old(cx.now());
        if self.checkpoints.replaying == 0 {
            self.baselines.release_covered(|dot| mine.have.has(dot));
        }
        self.sent.forget_old(cx.now());
        self.forget_spread_names();
        self.forget_spread_edits();
        self.tick_strays(cx);
        self.tick_salvage(cx);
        self.tick_tidying(cx);
        self.trim_raft_log(cx);
    }

    pub fn on_progress(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        mut progress: Progress,
        baseline: Option<BaselineId>,
    ) {
        // Before the baseline, which may be long in coming. Meanwhile claims would leave this seat unheard.
        self.note_standing(cx, from, &progress);
        if self.spell_out(cx, from, baseline, &mut progress.have) {
            self.note_source(cx, from, progress);
        }
    }

    pub fn note_source(&mut self, cx: &mut Context, node: NodeId, progress: Progress) {
        self.note_condition(cx, &progress);
        self.stability.note_passed_edits(progress.passed_edits);
        self.note_progress(cx, node, progress);
    }
}
