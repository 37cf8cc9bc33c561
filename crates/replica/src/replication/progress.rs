//! Replicas tell each other how far they have come, until they agree. A quiet shard says nothing.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_format::FORMAT_6;
use trellis_lattice::{Dot, Seen};
use trellis_mesh::{Lane, NodeId};

use super::baseline::BaselineId;
use crate::Seats;
use crate::host::context::Context;
use crate::membership::lives::Digest;
use crate::message::Message;
use crate::recovery::RepairMessage;
use crate::replica::Replica;

const EVERY: Duration = Duration::from_secs(1);
/// A node that is neither in the map nor heard from is no longer spoken to.
const FORGET_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    pub have: Seen,
    /// Its objects include every Raft entry up to here.
    pub copied: u64,
    /// It gets this far by catching up, and needs the entries that follow.
    pub copying_to: Option<u64>,
    /// It is copying a snapshot from a sound peer, and getting on with that.
    pub is_copying: bool,
    /// The oldest of its own changes that it can send again.
    pub resends_from: Option<Dot>,
    pub lives: Digest,
    pub seated: bool,
    /// From a node without a seat: the `since` of each seat's tenant, as far as it knows.
    pub tenancies: Vec<u64>,
    pub rejoined: bool,
    /// It began with an empty disk, and has yet to get every object.
    pub refilling: bool,
    /// See [`earlier_edits`](crate::recovery::earlier_edits).
    pub may_lack_earlier_edits: bool,
    /// Its disk has lost rows, so some object may lack what `have` and `copied` say.
    pub damaged: bool,
    /// `have` names every edit that it holds or has acknowledged, and any loss that it knows of is on its disk.
    pub accounted_for: bool,
    /// How many edits it knows every replica to have passed.
    pub passed_edits: u64,
    /// Its log was damaged, and had the entries up to here as committed.
    pub forgot_through: u64,
    pub has_fragments: HasFragments,
    /// The digest of the [`losses`](crate::recovery::losses) that it knows.
    pub losses: u64,
    pub wants_reply: bool,
}

impl Progress {
    pub fn lacks_entries_it_had(&self) -> bool {
        self.has_fragments.any() || self.forgot_through > self.copied
    }
}

/// Whether a replica has Raft entries that fit no log yet. The first two have the bytes of a `bool`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum HasFragments {
    No,
    /// They may be from behind a hole.
    Yes,
    /// Since format 6. They are no sign of damage.
    OfSoundLogs,
}

impl HasFragments {
    pub fn any(self) -> bool {
        self != Self::No
    }
}

/// As the fixtures of the earlier formats have it.
impl fmt::Debug for HasFragments {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        if *self == Self::OfSoundLogs { out.write_str("OfSoundLogs") } else { self.any().fmt(out) }
    }
}

/// A node that holds the shard too.
pub struct Source {
    pub node: NodeId,
    pub progress: Progress,
    pub heard: Duration,
    /// How many changes it had made under the origin of `resends_from`. Every round of chores asks.
    pub made: u64,
    owed_reply: bool,
    /// It had this, which was lacking here, at this time.
    pub ahead: Option<(Seen, Duration)>,
    /// Where its stream was last asked to go on from.
    pub asked_from: Option<Dot>,
    /// It was damaged, and all that it could give of this has been fetched.
    pub drained: Option<Seen>,
}

/// What a replica has had of its peers' record of losses since its start.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum PeersLosses {
    #[default]
    Unmentioned,
    /// Some peer has spoken of one that is not this replica's.
    Due,
    Received,
}

#[derive(Default)]
pub struct Sources {
    pub known: Vec<Source>,
    /// Catch-ups have brought in the effect of every Raft entry up to here.
    pub copied: u64,
    /// A catch-up has finished since this start.
    pub has_copy: bool,
    /// Some peer has said that its log was damaged. Every read asks, and need not look at the peers until then.
    pub has_heard_of_damage: bool,
    pub loss_record: PeersLosses,
    next_round: Duration,
}

impl Sources {
    pub fn get(&self, node: NodeId) -> Option<&Source> {
        self.known.iter().find(|source| source.node == node)
    }

    pub fn forget(&mut self, node: NodeId) {
        self.known.retain(|source| source.node != node);
    }

    /// What was said to this node may have gone to a second process that ran as it. Both ends would then take
    /// each other to be level, and a quiet shard would stay behind.
    pub fn speak_again_to(&mut self, node: NodeId) {
        self.known.iter_mut().filter(|source| source.node == node).for_each(|it| it.owed_reply = true);
    }

    pub fn speak_soon(&mut self) {
        self.next_round = Duration::ZERO;
    }
}

impl Replica {
    pub fn copied(&self) -> u64 {
        self.sources.copied.max(self.group.applied())
    }

    pub fn progress(&self) -> Progress {
        let is_ahead_of_log = self.sources.copied >= self.group.applied().max(1);
        let has_unstored_loss =
            self.losses.is_unaccepted() && self.checkpoints.stored < self.checkpoints.repaired_by;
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
            rejoined: self.is_rejoined(),
            refilling: self.is_refilling(),
            may_lack_earlier_edits: self.doubts_earlier_edits(),
            damaged: self.damage.withholds_progress(self.id),
            accounted_for: self.is_accounted_for() && !has_unstored_loss,
            passed_edits: self.stability.passed_edits(),
            forgot_through: self.forgot_through(),
            has_fragments: if self.fragments.is_empty() { HasFragments::No } else { HasFragments::Yes },
            losses: self.losses.digest(),
            wants_reply: false,
        }
    }

    /// The same, with what only the cluster's format may let it say.
    pub fn progress_for_peers(&self, cx: &Context) -> Progress {
        let mut progress = self.progress();
        if progress.has_fragments.any() && self.knows_of_no_hole() && cx.format() >= FORMAT_6 {
            progress.has_fragments = HasFragments::OfSoundLogs;
        }
        progress
    }

    /// Whether `node` is known to be where this replica is.
    fn agrees_with(&self, node: NodeId, mine: &Progress) -> bool {
        self.sources.get(node).is_some_and(|Source { progress: theirs, .. }| {
            // A guest too must hear when a seat has rejoined, since only then can it copy from there.
            let in_step = |seat| {
                // Its word that it has rejoined may have come before its life was known here.
                let counts = self.standing.rejoined.and(self.standing.with_earlier_edits).has(seat);
                !mine.seated || counts && (theirs.copied, theirs.lives) == (mine.copied, mine.lives)
            };
            theirs.have == mine.have
                && theirs.losses == mine.losses
                && !theirs.damaged
                && !(mine.seated && mine.may_lack_earlier_edits)
                && !(theirs.seated && theirs.may_lack_earlier_edits)
                && self.tenancy.seat_of(node).is_none_or(|seat| {
                    theirs.rejoined && !theirs.refilling && theirs.accounted_for && in_step(seat)
                })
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
            if mine.losses != 0 && self.sources.get(node).is_none_or(|it| it.progress.losses != mine.losses) {
                let losses =
                    RepairMessage::Losses(self.losses.record().clone(), self.losses.details().clone());
                self.send_repair(cx, node, Lane::Live, losses);
            }
            let source = self.sources.known.iter_mut().find(|source| source.node == node);
            if source.is_some_and(|source| std::mem::take(&mut source.owed_reply)) || wants_reply {
                let mut progress = Progress { wants_reply, ..mine.clone() };
                let baseline = self.abbreviate_for(cx, node, Lane::Live, &mut progress.have);
                self.send(cx, node, Lane::Live, &Message::Progress(progress, baseline));
            }
        }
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
        if progress.seated
            && cx.can_write()
            && let Some(seat) = self.current_seat(cx, from, progress.lives)
            && progress.rejoined
        {
            self.note_rejoined(cx, seat);
            self.note_earlier_edits(seat, &progress);
        }
        if self.spell_out(cx, from, baseline, &mut progress.have) {
            self.note_source(cx, from, progress);
        }
    }

    pub fn note_source(&mut self, cx: &mut Context, node: NodeId, progress: Progress) {
        self.look_for_own_edits(cx, &progress);
        self.stability.note_passed_edits(progress.passed_edits);
        // A hole may have taken the record of a commit too, and then only the fragments tell.
        self.sources.has_heard_of_damage |=
            progress.forgot_through > 0 || progress.has_fragments == HasFragments::Yes;
        let has_other_losses = ![0, self.losses.digest()].contains(&progress.losses);
        if has_other_losses && self.sources.loss_record == PeersLosses::Unmentioned {
            self.sources.loss_record = PeersLosses::Due;
        }
        let made = progress.resends_from.map_or(0, |oldest| progress.have.get(oldest.origin));
        let (heard, owed_reply) = (cx.now(), progress.wants_reply);
        let ahead = (!self.streams.has_received(&progress.have)).then(|| (progress.have.clone(), heard));
        let Some(source) = self.sources.known.iter_mut().find(|source| source.node == node) else {
            let (asked_from, drained) = (None, None);
            let source = Source { node, progress, heard, made, owed_reply, ahead, asked_from, drained };
            return self.sources.known.push(source);
        };
        source.owed_reply |= owed_reply;
        source.drained.take_if(|_| !progress.damaged);
        source.ahead = source.ahead.take().filter(|(had, _)| progress.have.covers(had)).or(ahead);
        (source.progress, source.heard, source.made) = (progress, heard, made);
    }

    /// How many edits the furthest peer in reach has that are lacking here.
    pub fn edits_behind(&self, cx: &Context) -> u64 {
        if !self.is_catching_up() {
            return 0;
        }
        let (have, mut theirs) = (self.streams.have(), Seen::default());
        for source in self.sources.known.iter().filter(|source| cx.reaches(source.node)) {
            theirs.join(&source.progress.have);
        }
        theirs.iter().map(|dot| dot.number.saturating_sub(have.get(dot.origin))).fold(0, u64::saturating_add)
    }
}
