//! How far each peer has come, as it last said in a [round](crate::shard::rounds).

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_lattice::{Dot, Seen};
use trellis_mesh::NodeId;

use super::overdue::Overdue;
use crate::host::context::Context;
use crate::membership::lives::Digest;
use crate::replica::Replica;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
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
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum HasFragments {
    #[default]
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
    pub owed_reply: bool,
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
    pub overdue: Overdue,
    pub next_round: Duration,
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

    pub fn note_progress(&mut self, cx: &Context, node: NodeId, progress: Progress) {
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
}
