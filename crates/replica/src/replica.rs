//! One shard's protocol state, apart from its objects. Its methods are spread over the folders, by idea.

use std::collections::{BTreeSet, VecDeque};

use rand::Rng;
use smallvec::SmallVec;
use trellis_lattice::{Key, Origin};
use trellis_mesh::{Health, Lane, Link, NodeId};

use crate::catch_up::CatchUp;
use crate::catch_up::history::StoredAhead;
use crate::catch_up::listing::Listings;
use crate::claims::takeover::Leadership;
use crate::claims::undecided::Undecided;
use crate::disk::checkpoint::Checkpoints;
use crate::disk::record::Record;
use crate::gc::Untidy;
use crate::gc::stability::Stability;
use crate::host::context::Context;
use crate::host::outbox::Outbox;
use crate::membership::lives::Lives;
use crate::membership::roll_call::RollCall;
use crate::membership::tenancy::Tenancy;
use crate::message::Message;
use crate::object::task::Task;
use crate::raft::election::Election;
use crate::raft::group::Group;
use crate::recovery::Damage;
use crate::recovery::fragments::Fragments;
use crate::recovery::hindsight::ClockNotes;
use crate::recovery::losses::Losses;
use crate::recovery::lost_sessions::EndedOrigins;
use crate::recovery::rejoin::Standing;
use crate::recovery::unspread::Unspread;
use crate::recovery::unspread_edits::UnspreadEdits;
use crate::replication::baseline::Baselines;
use crate::replication::progress::Sources;
use crate::replication::resend::Sent;
use crate::replication::strays::Strays;
use crate::replication::stream::Streams;
use crate::{Seat, Seats, ShardId};

/// An origin carries its node's number in its top bits, and chance in the rest.
pub const ORIGIN_NODE_SHIFT: u32 = 48;

/// What every edit needs comes first.
#[repr(C)]
pub struct Replica {
    pub id: ShardId,
    pub origin: Origin,
    /// Work for particular objects, which the shard hands to them.
    pub tasks: VecDeque<(Key, Task)>,
    pub watched: BTreeSet<Key>,
    pub deadlines: trellis_lattice::Deadlines<Key>,
    /// Objects with origins to retire. A restart forgets them until their next edit or entry.
    pub crowded: BTreeSet<Key>,
    pub streams: Streams,

    pub tenancy: Tenancy,
    pub lives: Lives,
    pub standing: Standing,

    pub roll_call: RollCall,
    pub baselines: Baselines,
    pub sent: Sent,
    pub sources: Sources,
    pub catch_up: CatchUp,
    pub listings: Listings,
    pub stored_ahead: StoredAhead,
    pub strays: Strays,
    /// Those whose nodes have said that they hold nothing of the shard.
    pub disowned: EndedOrigins,
    /// Those that a session has needed, and whose disks were gone for any reason.
    pub ended: EndedOrigins,

    pub group: Group,
    pub fragments: Fragments,
    pub election: Election,
    pub leadership: Leadership,
    pub undecided: Undecided,
    pub stability: Stability,
    pub untidy: Untidy,

    pub erasures: crate::erasures::Erasures,
    pub feed: crate::feed::Feed,

    pub checkpoints: Checkpoints,
    pub damage: Damage,
    pub losses: Losses,
    pub clock_notes: ClockNotes,
    pub unspread_edits: UnspreadEdits,
    pub unspread: Unspread,
    /// See [`Host::setbacks`](crate::Host::setbacks). It outlasts an erasure.
    pub setbacks: u64,
}

pub fn node_of(origin: Origin) -> NodeId {
    NodeId((origin.0 >> ORIGIN_NODE_SHIFT) as u16)
}

fn new_origin(cx: &mut Context) -> Origin {
    let chance = cx.rng.random::<u64>() >> (64 - ORIGIN_NODE_SHIFT) & !Origin::SHADOW_BIT;
    Origin(u64::from(cx.settings.node.0) << ORIGIN_NODE_SHIFT | chance)
}

impl Replica {
    pub fn new(cx: &mut Context, id: ShardId) -> Self {
        Self {
            id,
            origin: new_origin(cx),
            tasks: VecDeque::new(),
            watched: BTreeSet::new(),
            tenancy: Tenancy::default(),
            lives: Lives::new(cx.settings.regions),
            standing: Standing::default(),
            streams: Streams::default(),
            roll_call: RollCall::default(),
            baselines: Baselines::default(),
            sent: Sent::default(),
            sources: Sources::default(),
            catch_up: CatchUp::default(),
            listings: Listings::default(),
            stored_ahead: StoredAhead::default(),
            strays: Strays::default(),
            disowned: EndedOrigins::default(),
            ended: EndedOrigins::default(),
            group: Group::new(cx.settings.regions, &cx.settings.limits),
            fragments: Fragments::default(),
            election: Election::default(),
            leadership: Leadership::default(),
            undecided: Undecided::default(),
            stability: Stability::new(
                cx.settings.limits.edit_id_life + cx.settings.limits.max_clock_step(),
                id,
            ),
            untidy: Untidy::default(),
            deadlines: Default::default(),
            crowded: BTreeSet::new(),
            erasures: Default::default(),
            feed: Default::default(),
            checkpoints: Checkpoints::new(cx),
            damage: Damage::default(),
            losses: Losses::new(id),
            clock_notes: ClockNotes::default(),
            unspread_edits: UnspreadEdits::default(),
            unspread: Unspread::default(),
            setbacks: 0,
        }
    }

    pub fn watch(&mut self, key: Key, watch: bool) {
        if watch {
            self.watched.insert(key);
        } else {
            self.watched.remove(&key);
        }
    }

    /// Its life goes on, so its votes still count. Answers to its earlier fetches do not.
    pub fn draw_new_origin(&mut self, cx: &mut Context) {
        (self.origin, self.sent) = (new_origin(cx), Sent::default());
    }

    pub fn write(&mut self, cx: &mut Context, record: &Record) {
        self.write_by(cx, |outbox, shard, generation| outbox.write(shard, generation, record));
    }

    pub fn write_change(&mut self, cx: &mut Context, encoded: &[u8]) {
        self.write_by(cx, |outbox, shard, generation| outbox.write_change(shard, generation, encoded));
    }

    #[inline]
    fn write_by(&mut self, cx: &mut Context, write: impl FnOnce(&mut Outbox, ShardId, u64) -> usize) {
        self.open_generation(cx);
        let bytes = write(&mut cx.outbox, self.id, self.checkpoints.generation);
        self.checkpoints.note_bytes(bytes);
        self.checkpoints.note_write(cx.outbox.newest());
    }

    pub fn send(&self, cx: &mut Context, to: NodeId, lane: Lane, message: &Message) {
        self.send_all(cx, std::iter::once(to), lane, message);
    }

    /// Sends to other seats, on the lane for ordering.
    pub fn tell(&self, cx: &mut Context, seats: Seats, message: &Message) {
        self.send_all(cx, seats.iter().map(|seat| self.tenancy.node(seat)), Lane::Order, message);
    }

    /// The same without waiting for the log. It is only for a message that promises nothing, and has no unsynced edit.
    pub fn tell_at_once(&self, cx: &mut Context, seats: Seats, message: &Message) {
        for node in seats.and(self.tenancy.others()).iter().map(|seat| self.tenancy.node(seat)) {
            if cx.reaches(node) {
                cx.outbox.send_at_once(node, self.id, message);
            }
        }
    }

    pub fn tell_one(&self, cx: &mut Context, seat: Seat, message: &Message) {
        self.tell(cx, Seats::NONE.with(seat), message);
    }

    pub fn send_all(
        &self,
        cx: &mut Context,
        to: impl Iterator<Item = NodeId>,
        lane: Lane,
        message: &Message,
    ) {
        if !cx.is_backlogged() {
            let to: SmallVec<[NodeId; 8]> =
                to.filter(|node| *node != cx.settings.node && cx.reaches(*node)).collect();
            cx.outbox.send(to.into_iter(), lane, self.id, message);
        }
    }

    pub fn majority(&self) -> usize {
        self.tenancy.seats().len() / 2 + 1
    }

    /// The seats whose nodes are at least this healthy, this one's included.
    pub fn seats_at_least(&self, cx: &Context, health: Health) -> Seats {
        self.tenancy.seats().iter().filter(|seat| cx.health(self.tenancy.node(*seat)) >= health).collect()
    }

    /// The other seats that are in reach.
    pub fn peers_in_reach(&self, cx: &Context) -> Seats {
        self.seats_at_least(cx, Health::Ailing).and(self.tenancy.others())
    }

    /// The seats that count towards a majority, and are at least this healthy.
    pub fn voters(&self, cx: &Context, health: Health) -> Seats {
        self.seats_at_least(cx, health).and(self.standing.rejoined)
    }

    pub fn has_majority(&self, cx: &Context) -> bool {
        self.is_rejoined() && self.voters(cx, Health::Ailing).len() >= self.majority()
    }

    /// The longest queue in this lane to any of these seats.
    pub fn queueing(&self, cx: &Context, seats: Seats, lane: Lane) -> std::time::Duration {
        seats.iter().map(|seat| cx.queueing(self.tenancy.node(seat), lane)).max().unwrap_or_default()
    }

    /// The least [backlog](trellis_mesh::Peers::backlog) within which a majority is in reach.
    pub fn backlog_to_majority(&self, cx: &Context) -> std::time::Duration {
        let in_reach = self.peers_in_reach(cx);
        let mut backlogs: smallvec::SmallVec<[_; Seat::MOST]> =
            in_reach.iter().map(|seat| cx.peers.backlog(self.tenancy.node(seat))).collect();
        backlogs.sort_unstable();
        backlogs.into_iter().take(self.majority() - 1).max().unwrap_or_default()
    }

    /// The seats whose word would come too late, since this lane to them has been jammed for a while.
    pub fn stuck_in(&self, cx: &Context, lane: Lane) -> Seats {
        let is_stuck = |node| cx.outbox.queues.stays_jammed(node, lane, cx.now());
        self.tenancy.others().iter().filter(|seat| is_stuck(self.tenancy.node(*seat))).collect()
    }

    /// The longest round trip to any of these seats. One that crawls is left out if a majority is well.
    pub fn round_trip(&self, cx: &Context, seats: Seats) -> std::time::Duration {
        let links = seats.iter().map(|seat| cx.peers.link(self.tenancy.node(seat)));
        let can_do_without = || self.seats_at_least(cx, Health::Well).len() >= self.majority();
        let counts = |link: &Link| match link.health {
            Health::Down => false,
            Health::Ailing => link.round_trip <= Link::SLOWEST_SOUND || !can_do_without(),
            Health::Well => true,
        };
        links.filter(counts).map(|link| link.round_trip).max().unwrap_or_default()
    }
}
