//! A worker: one [`Host`], and all that the shell keeps for that host's shards.
//!
//! It takes in events and requests, flushes the host, and hands on what came out: a batch for the log, a
//! frame for each peer, a buffer of answers for each client. It shares only a few counts with other workers and never
//! waits for a disk or a socket, so it can always keep its deadlines.
//!
//! It has a thread of its own, but whoever holds its lock may run it. Under light load one of the [`crew`] takes its
//! [`turn`], or a door thread may [`stand_in`] for it. Between turns, the log's thread may run an [`errand`] for it.

mod calls;
mod crew;
mod doze;
mod errand;
mod inbox;
mod lanes;
mod pace;
mod pass_on;
mod peer_answers;
mod replies;
mod report;
mod requests;
mod sender;
mod sessions;
mod short_read;
mod stand_in;
mod strangers;
mod tickets;
mod turn;
mod usage;
mod waiting;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use trellis_api::Overload;
use trellis_lattice::{AnyObject, Key, prefetch};
use trellis_mesh::{Lane, NodeId, Peers};
use trellis_replica::{Output, PREFETCHED, ShardId};

use self::calls::Calls;
pub use self::doze::Doze;
use self::inbox::{ByClass, HOUSEHOLDS, Inbox};
pub use self::inbox::{Event, Inboxes, Sorter, uptime};
use self::lanes::{BulkShare, FrameQueue};
use self::pace::{the_beat, Pace, beat_after};
use self::pass_on::Parcel;
pub use self::peer_answers::PeerAnswers;
pub use self::replies::Asker;
use self::replies::{Replies, ReplyId};
pub use self::report::{Report, Waits};
pub use self::requests::DEADLINE as REQUEST_DEADLINE;
pub use self::strangers::STOPPING_REMEMBERED;
use self::strangers::Strangers;
use self::tickets::{Pending, Tickets};
pub use self::usage::SharedUsage;
use self::waiting::Waiting;
use crate::admission::{Loads, Shedding};
use crate::map::ClusterMap;
use crate::memory::QueueLimits;
use crate::node::Node;

pub type Host = trellis_replica::Host<AnyObject>;

/// Further into a frame, the processor sees for itself what will be read next.
const FRAME_START: usize = 512;
const EXPIRE_EVERY: Duration = Duration::from_millis(100);
const SWEEP_WAITS_EVERY: Duration = Duration::from_secs(1);

pub struct Worker {
    node: Arc<Node>,
    index: usize,
    host: Host,
    limits: QueueLimits,
    output: Output,
    /// The uptime, as last read.
    now: Duration,

    maps: watch::Receiver<Arc<ClusterMap>>,
    map: Arc<ClusterMap>,
    /// For each shard, whether this node has a seat in it.
    seated: Vec<bool>,
    neighbours: BTreeSet<NodeId>,
    peers: Arc<Peers>,
    strangers: Strangers,

    pace: Pace,
    events: Vec<Event>,
    /// Peers' frames that this turn takes.
    frames: Vec<(NodeId, Bytes)>,
    live: FrameQueue,
    bulk: FrameQueue,
    bulk_share: BulkShare,
    /// The host's count, as last read.
    objects_pulled: u64,
    spent: turn::Spent,
    /// Events and batches of requests in this turn.
    deliveries: usize,
    /// Batches that are out of the inbox, and what is left of them if a turn had no time for all.
    intake: VecDeque<(ReplyId, Duration, Calls)>,
    shedding: ByClass<Shedding>,
    loads: Loads<(ShardId, Key), Pending>,
    tickets: Tickets,
    sessions: sessions::Sessions,
    replies: Replies,
    waiting: Waiting,
    parcels: BTreeMap<NodeId, Parcel>,
    next_expiry: Duration,
    next_sweep: Duration,
    next_usage: Duration,

    waits: Waits,
    passed_on: u64,
}

impl Worker {
    pub fn spawn(node: Arc<Node>, index: usize, host: Host) -> std::io::Result<()> {
        let mut maps = node.map.subscribe();
        let map = maps.borrow().clone();
        maps.mark_changed();
        let limits = node.inboxes.all()[index].limits;
        let worker = Self {
            index,
            host,
            limits,
            output: Output::default(),
            now: uptime(),
            maps,
            map,
            seated: Vec::new(),
            neighbours: BTreeSet::new(),
            peers: Arc::default(),
            strangers: Strangers::default(),
            pace: Pace::default(),
            events: Vec::new(),
            frames: Vec::new(),
            live: FrameQueue::new(limits.bytes),
            bulk: FrameQueue::new(limits.bytes),
            bulk_share: BulkShare::default(),
            objects_pulled: 0,
            spent: turn::Spent::default(),
            deliveries: 0,
            intake: VecDeque::new(),
            shedding: [Overload::ListShare, Overload::HouseholdShare]
                .map(|unfair| Shedding::new(unfair, limits.requests)),
            loads: Loads::new(),
            sessions: Default::default(),
            tickets: Tickets::new(),
            replies: Replies::default(),
            waiting: Waiting::default(),
            parcels: BTreeMap::new(),
            next_expiry: Duration::ZERO,
            next_sweep: Duration::ZERO,
            next_usage: Duration::ZERO,
            waits: Waits::default(),
            passed_on: 0,
            node,
        };
        std::thread::Builder::new().name(format!("worker-{index}")).spawn(move || worker.run()).map(drop)
    }

    fn run(mut self) {
        let node = self.node.clone();
        let (index, inbox) = (self.index, &node.inboxes.all()[self.index]);
        let mut patience = Duration::ZERO;
        self.host.set_clock(node.clock());
        self.look();
        let worker = inbox.worker.get_or_init(|| Mutex::new(self));
        let mut member = crew::Member::new(&node, index);
        loop {
            let is_needed = member.relieves_any() || node.inboxes.sender.has_frames();
            inbox.wait(if is_needed { Duration::ZERO } else { patience });
            let next_beat = beat_after(uptime());
            let rests = member.take_turns(next_beat - the_beat());
            member.plan(next_beat - the_beat(), rests);
            // It takes nothing in before the beat, but what waited for a sync leaves as soon as that ends.
            while rests && inbox.await_sync(next_beat) {
                worker.lock().release_synced(inbox);
            }
            patience = worker.lock().patience();
        }
    }

    fn take_event(&mut self, event: Event) {
        match event {
            Event::Frame { from, lane: Lane::Bulk, frame } => self.bulk.push(from, frame),
            Event::Frame { from, lane, frame } => {
                prefetch(&frame[..frame.len().min(FRAME_START)]);
                if lane == Lane::Live { self.live.push(from, frame) } else { self.frames.push((from, frame)) }
            }
            Event::Answers { from, responses } => self.take_peer_answers(from, &responses),
            Event::Stopping(peer) => self.strangers.note_stopping(peer, self.now),
            Event::Finished(done) => self.host.finished(done),
            Event::Vouch => self.host.vouch(),
            Event::Report(asker) => drop(asker.send(self.report())),
            Event::Inspect { shard, key, asker } => drop(asker.send(self.host.inspect(shard, &key))),
            Event::Visit(work) => work(&mut self.host),
            Event::Look => self.look(),
        }
    }

    /// Takes in whatever has changed of the map, the peers and the disk.
    fn look(&mut self) {
        if self.maps.has_changed().unwrap_or(false) {
            self.map = self.maps.borrow_and_update().clone();
            let (map, me, workers) = (&self.map, self.node.id, self.node.inboxes.all().len());
            self.seated = map.shard_ids().map(|shard| map.is_seated(me, shard)).collect();
            self.neighbours = map.neighbours(me);
            self.host.raise_format(map.format.written);
            self.host.set_destroyed(&map.destroyed);
            self.host.set_departed(&map.departed());
            for shard in map.shard_ids().filter(|shard| shard.host(workers) == self.index) {
                self.host.place(shard, map.tenants(shard));
            }
        }
        let peers = self.node.transport.peers();
        if peers != self.peers {
            self.host.set_peers(Peers::clone(&peers));
            self.peers = peers;
            self.next_expiry = Duration::ZERO;
        }
        self.host.set_disk_full(self.node.disk.is_full());
    }

    fn take_requests(&mut self, inbox: &Inbox, until: Duration) {
        loop {
            self.fill_intake(inbox);
            if self.intake.is_empty() {
                self.shedding.iter_mut().for_each(Shedding::queue_ran_empty);
                return;
            }
            self.host.prefetch(self.intake.iter().flat_map(|(.., calls)| calls.upcoming()));
            self.admit_prefetched();
            self.now = uptime();
            if self.now >= until {
                // What makes households wait then is not a queue of their own, and shedding them would not shorten it.
                if !inbox.has_households_waiting() {
                    self.shedding[HOUSEHOLDS].queue_ran_empty();
                }
                return;
            }
        }
    }

    fn admit_prefetched(&mut self) {
        let mut intake = std::mem::take(&mut self.intake);
        for _ in 0..PREFETCHED {
            let Some((reply, arrived, calls)) = intake.front_mut() else { break };
            let (request, sealed) = calls.pop().expect("no batch is empty");
            self.admit(*reply, *arrived, request, sealed);
            if calls.is_empty() {
                intake.pop_front();
            }
        }
        self.intake = intake;
    }

    /// Most batches are too small to be worth prefetching alone.
    fn fill_intake(&mut self, inbox: &Inbox) {
        let mut calls: usize = self.intake.iter().map(|(.., calls)| calls.len()).sum();
        while calls < PREFETCHED
            && let Some(batch) = inbox.take_batch()
        {
            batch.calls.prefetch();
            calls += batch.calls.len();
            let reply = self.replies.open(batch.asker, batch.account, batch.calls.len());
            self.intake.push_back((reply, batch.arrived, batch.calls));
            self.deliveries += 1;
        }
    }

    fn hand_to_log(&mut self) {
        let log = &self.node.disk.log;
        for (batch, bytes) in self.output.log.drain(..) {
            log.append(self.index, batch.0, &bytes);
        }
        if let Some(batch) = self.output.release.take() {
            log.release(self.index, batch.0);
        }
    }

    fn hand_on(&mut self) {
        self.node.inboxes.sender.add(&mut self.output);
        self.take_output();
        self.keep_deadlines();
        self.send_replies();
    }

    fn take_output(&mut self) {
        let mut output = std::mem::take(&mut self.output);
        self.node.disk.jobs.run(self.index, output.jobs.drain(..));
        output.blocked.drain(..).for_each(|node| self.node.transport.note_blocked(node));
        self.now = uptime();
        for (_, key) in output.changed.drain(..) {
            let woken = self.waiting.changed(&key, self.now);
            self.end_waits(woken);
        }
        for (ticket, answer) in output.answers.drain(..) {
            self.take_answer(ticket, answer);
        }
        self.output = output;
        self.send_parcels();
    }

    fn keep_deadlines(&mut self) {
        if self.now >= self.next_expiry && self.owes_answers() {
            self.next_expiry = self.now + EXPIRE_EVERY;
            self.tickets.shrink();
            self.shedding.iter_mut().for_each(Shedding::shrink);
            self.expire_requests();
            self.recall_from_the_lost();
            self.send_parcels();
        }
        if self.now >= self.next_sweep && !self.waiting.is_empty() {
            self.next_sweep = self.now + SWEEP_WAITS_EVERY;
            self.sweep_waits();
        }
    }

    fn owes_answers(&self) -> bool {
        !self.tickets.is_empty() || !self.loads.is_empty()
    }

    /// How long the worker may sleep if nothing arrives.
    fn patience(&self) -> Duration {
        let has_frames = !self.live.is_empty() || !self.bulk.is_empty();
        if has_frames || !self.intake.is_empty() || !self.output.log.is_empty() {
            return Duration::ZERO;
        }
        let own = [(self.owes_answers(), self.next_expiry), (!self.waiting.is_empty(), self.next_sweep)];
        let own = own.into_iter().filter(|(is_due, _)| *is_due).map(|(_, at)| at.saturating_sub(uptime()));
        own.fold(self.host.next_wake().saturating_sub(self.node.clock().uptime), Duration::min)
    }
}
