//! Catching up: ask one peer which objects it has anything new for, and fetch each once.
//!
//! Dots are numbered across the shard, so an object's own version vector says whether it changed since the
//! asker fell behind. No queue or index of changes is kept for an absent peer. The same path serves a
//! lost frame, a healed region, a restart, an empty disk, a Raft snapshot and a shard that moves.
//! An interrupted catch-up lists again, and skips the objects that it already has.
//!
//! Objects that are edited here too come first. They are few, and they are the ones on which a claim made here
//! would meet an edit that it lacks, and need a second round trip.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use serde::{Deserialize, Serialize};
use trellis_lattice::{Dot, Key, Object, Origin, Seen};
use trellis_mesh::{Health, Lane, NodeId};

use crate::Frontier;
use crate::disk::job::{Job, Work};
use crate::disk::record::Record;
use crate::host::context::Context;
use crate::message::Message;
use crate::object::slot::Head;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::replica::{Replica, node_of};
use crate::shard::Shard;

/// What a peer has may still be on its way here.
const GRACE: Duration = Duration::from_millis(300);
const STALLED: Duration = Duration::from_secs(2);
/// A scan of the store may queue behind others.
const LISTING_STALLED: Duration = Duration::from_secs(5);
/// A queue makes for more patience, but beyond this another peer is worth a try.
const LONGEST_QUEUE: Duration = Duration::from_secs(5);

/// The objects that a catch-up is after, and what it will have achieved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Span {
    pub from: Mark,
    pub to: Mark,
    /// The life of the replica that lists. Another life may have an older disk.
    pub server: Origin,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mark {
    pub have: Seen,
    pub index: u64,
}

impl Span {
    pub fn includes(&self, seen: &Seen, index: u64) -> bool {
        let behind_on = |origin| self.to.have.get(origin) > self.from.have.get(origin);
        // An object that has retired an origin no longer shows that it has that origin's edits.
        (self.to.index > self.from.index || seen.retirements() > 0) && index > self.from.index
            || seen.iter().any(|dot| !self.from.have.has(dot) && behind_on(dot.origin))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ListChanged {
    Begin { pull: u64, from: Mark },
    Continue { pull: u64, span: Span, from_key: Vec<u8> },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Listed {
    pub pull: u64,
    pub span: Span,
    pub objects: Vec<Summary>,
    /// Where in the store to go on, if this is not all.
    pub next_key: Option<Vec<u8>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Summary {
    pub key: Key,
    frontier: Frontier,
    index: u64,
    /// It has edit ids that still count, which must travel even if the edits have.
    fresh_ids: bool,
}

impl Summary {
    pub fn new(key: Key, head: &Head, seen: Seen, fresh_ids: bool) -> Self {
        Self { key, frontier: Frontier { turn: head.turn, seen }, index: head.index, fresh_ids }
    }
}

pub struct Pull {
    id: u64,
    from: NodeId,
    span: Option<Span>,
    listing: Listing,
    /// By [`Need`].
    queues: [VecDeque<Summary>; 2],
    in_flight: BTreeSet<Key>,
    moved: Duration,
    /// When the first page came. Only a fetch sent since then is sure to get all that was listed.
    listed: Duration,
}

#[derive(Clone, Copy)]
pub enum Need {
    Soon,
    Someday,
}

enum Listing {
    Asked,
    More(Vec<u8>),
    Done,
}

impl Pull {
    pub fn in_flight(&self) -> usize {
        self.in_flight.len()
    }

    pub fn queued(&self) -> usize {
        self.queues.iter().map(VecDeque::len).sum()
    }

    pub fn awaits_listing(&self) -> bool {
        matches!(self.listing, Listing::Asked)
    }

    pub fn note_progress(&mut self, now: Duration) {
        self.moved = now;
    }
}

impl Replica {
    pub fn is_catching_up(&self) -> bool {
        self.pull.is_some() || self.sources.wants_pull
    }

    pub fn tick_catch_up(&mut self, cx: &mut Context, admitted: bool) {
        let is_outdone = self.pull.as_ref().is_some_and(|pull| self.has_better_source(cx, pull.from));
        if let Some(pull) = &mut self.pull {
            let patience = if pull.in_flight.is_empty() { LISTING_STALLED } else { STALLED };
            let patience = patience + cx.queueing(pull.from, Lane::Bulk).min(LONGEST_QUEUE);
            if pull.in_flight.is_empty() && !pull.awaits_listing() {
                pull.moved = cx.now(); // It only waits for its share of the window.
            }
            if is_outdone || !cx.reaches(pull.from) || cx.since(pull.moved) > patience {
                cx.counters.catch_ups_abandoned += 1;
                self.pull = None;
            }
            return self.finish_pull(cx);
        }
        self.ask_for_resends(cx);
        let source = self.choose_source(cx);
        self.sources.wants_pull = source.is_some();
        // A shard that needs this replica's vote does not wait its turn.
        let urgent =
            self.group.awaited_snapshot().is_some() && self.voters(cx, Health::Well).len() <= self.majority();
        if let Some(from) =
            source.filter(|_| (admitted || urgent) && cx.can_write() && self.checkpoints.replaying == 0)
        {
            cx.counters.catch_ups += 1;
            self.sources.attempts += 1;
            let (id, now) = (cx.rng.random(), cx.now());
            let (queues, in_flight) = Default::default();
            self.pull = Some(Pull {
                id,
                from,
                span: None,
                listing: Listing::Asked,
                queues,
                in_flight,
                moved: now,
                listed: now,
            });
            let mark = Mark { have: self.streams.have(), index: self.copied() };
            self.send(
                cx,
                from,
                Lane::Bulk,
                &Message::ListChanged(ListChanged::Begin { pull: id, from: mark }),
            );
        }
    }

    /// A peer in reach that has something which will not come by itself.
    fn choose_source(&mut self, cx: &Context) -> Option<NodeId> {
        let (now, snapshot) = (cx.now(), self.group.awaited_snapshot());
        let arriving = self.tenancy.is_successor(cx.settings.node) && !self.sources.has_copy;
        let wants_edits = self.tenancy.seat.is_some() || self.tenancy.is_successor(cx.settings.node);
        let mut useful = Vec::new();
        for source in self.sources.known.iter_mut().filter(|source| wants_edits && cx.reaches(source.node)) {
            source.ahead.take_if(|(had, _)| had.iter().all(|dot| self.streams.is_coming(dot, now)));
            if source.ahead.as_ref().is_some_and(|(_, at)| now > *at + GRACE)
                || snapshot.is_some_and(|index| source.progress.copied >= index)
                || arriving && source.progress.rejoined
            {
                useful.push((cx.health(source.node), source.node));
            }
        }
        useful.retain(|(_, node)| !self.has_better_source(cx, *node));
        useful.sort_unstable();
        // Shards take different peers, so that no one region serves a whole healed one.
        let turn = self.id.0 as usize / cx.settings.hosts + self.sources.attempts;
        useful.get(turn % useful.len().max(1)).map(|(_, node)| *node)
    }

    /// Claims may be waiting for a snapshot, so it is not taken from an ailing peer if a well one has it.
    fn has_better_source(&self, cx: &Context, node: NodeId) -> bool {
        let is_well = |node| cx.health(node) == Health::Well;
        let snapshot = self.group.awaited_snapshot().filter(|_| !is_well(node));
        snapshot.is_some_and(|index| {
            self.sources.known.iter().any(|it| is_well(it.node) && it.progress.copied >= index)
        })
    }

    /// Starts on as many objects as the window allows.
    pub fn pull_more(&mut self, cx: &mut Context, need: Need) {
        let Some(pull) = &mut self.pull else { return };
        let queue = &mut pull.queues[need as usize];
        while cx.window.has_room() && queue.front().is_some_and(|next| !pull.in_flight.contains(&next.key)) {
            let summary = queue.pop_front().expect("just seen");
            cx.window.take();
            pull.in_flight.insert(summary.key.clone());
            self.tasks.push_back((summary.key.clone(), Task::Pull(pull.id, summary)));
        }
        if pull.queued() < cx.settings.limits.listed_objects
            && let (Listing::More(from_key), Some(span)) = (&mut pull.listing, &pull.span)
        {
            let query = ListChanged::Continue {
                pull: pull.id,
                span: span.clone(),
                from_key: std::mem::take(from_key),
            };
            (pull.listing, pull.moved) = (Listing::Asked, cx.now());
            let from = pull.from;
            self.send(cx, from, Lane::Bulk, &Message::ListChanged(query));
        }
    }

    fn finish_pull(&mut self, cx: &mut Context) {
        let done = |pull: &mut Pull| {
            matches!(pull.listing, Listing::Done) && pull.queued() == 0 && pull.in_flight.is_empty()
        };
        if let Some(Pull { span: Some(span), from, .. }) = self.pull.take_if(done) {
            self.write(cx, &Record::CaughtUp(span.to.clone()));
            self.caught_up(&span.to);
            self.sources.has_copy = true;
            if let Some(source) = self.sources.known.iter_mut().find(|source| source.node == from) {
                source.ahead = None;
            }
            self.forget_met_snapshot();
        }
    }

    pub fn caught_up(&mut self, to: &Mark) {
        self.sources.copied = self.sources.copied.max(to.index);
        self.resume_streams(&to.have);
    }

    pub fn send_listed(&self, cx: &mut Context, to: NodeId, listed: Listed) {
        self.send(cx, to, Lane::Bulk, &Message::Listed(listed));
    }
}

impl<O: Object> Shard<O> {
    /// Going by whether it is in memory, and has an edit that this node took.
    pub fn is_in_use(&self, cx: &Context, key: &Key) -> bool {
        let is_own = |dot: Dot| dot.is_edit() && node_of(dot.origin) == cx.settings.node;
        self.cache.get(key).is_some_and(|slot| slot.seen().iter().any(is_own))
    }

    pub fn on_listed(&mut self, cx: &mut Context, listed: Listed) {
        let Some(mut pull) = self.replica.pull.take_if(|pull| pull.id == listed.pull) else { return };
        pull.moved = cx.now();
        if pull.span.replace(listed.span).is_none() {
            pull.listed = cx.now();
        }
        for summary in listed.objects {
            let need = if self.is_in_use(cx, &summary.key) { Need::Soon } else { Need::Someday };
            pull.queues[need as usize].push_back(summary);
        }
        pull.listing = listed.next_key.map_or(Listing::Done, Listing::More);
        self.replica.pull = Some(pull);
        self.replica.finish_pull(cx);
    }

    /// The first page names the objects in memory. The store is scanned only if it can hold others.
    pub fn list_changed(&mut self, cx: &mut Context, to: NodeId, query: ListChanged) {
        let replica = &self.replica;
        match query {
            // Until the log is replayed, objects lack some of what the streams say that they have.
            _ if replica.checkpoints.replaying > 0 => {}
            ListChanged::Begin { pull, from } => {
                let to_mark = Mark { have: replica.streams.have(), index: replica.copied() };
                let span = Span { from, to: to_mark, server: replica.origin };
                let changed =
                    self.cache.slots.values().filter(|slot| span.includes(slot.seen(), slot.head.index));
                let objects = changed
                    .map(|slot| {
                        Summary::new(slot.key.clone(), &slot.head, slot.seen().clone(), slot.ids.is_fresh(cx))
                    })
                    .collect();
                let restored = &replica.checkpoints.restored;
                let in_store = span.includes(&self.cache.evicted.seen, self.cache.evicted.index)
                    || span.includes(&restored.seen, restored.index);
                replica.send_listed(
                    cx,
                    to,
                    Listed { pull, span, objects, next_key: in_store.then(Vec::new) },
                );
            }
            ListChanged::Continue { pull, span, from_key } if span.server == replica.origin => {
                cx.counters.store_scans += 1;
                let work = Work::Scan { to, pull, span, from_key, most: cx.settings.limits.listed_objects };
                cx.outbox.run(Job { shard: replica.id, work });
            }
            ListChanged::Continue { .. } => {}
        }
    }
}

impl<O: Object> Visit<'_, O> {
    /// The object may have been read in for so long that another catch-up is under way, which wants more of it.
    pub fn pull(&mut self, id: u64, summary: &Summary) {
        let has_it = self.covers(&summary.frontier) && self.slot.head.index >= summary.index;
        let is_wanted = |pull: &&mut Pull| pull.id == id && pull.in_flight.contains(&summary.key);
        let Some(pull) = self.replica.pull.as_mut().filter(is_wanted) else { return };
        pull.moved = self.cx.now();
        if has_it && !summary.fresh_ids {
            pull.in_flight.remove(&summary.key);
            self.replica.finish_pull(self.cx);
        } else {
            let (from, fetch) = (pull.from, self.fetch(true, Lane::Bulk));
            self.replica.send(self.cx, from, Lane::Bulk, &fetch);
        }
    }

    /// The answer to a catch-up's fetch, sent at `sent`, has been merged.
    pub fn pulled(&mut self, from: NodeId, server: Origin, sent: Duration) {
        let ours = |pull: &&mut Pull| {
            pull.from == from
                && sent >= pull.listed
                && pull.span.as_ref().is_some_and(|span| span.server == server)
        };
        let Some(pull) = self.replica.pull.as_mut().filter(ours) else { return };
        if pull.in_flight.remove(&self.slot.key) {
            pull.moved = self.cx.now();
            self.cx.counters.objects_pulled += 1;
            // A link may share its room out evenly among the lanes, and then the busiest suffers first.
            let others = self.cx.queueing(from, Lane::Order).max(self.cx.queueing(from, Lane::Live));
            let own = self.cx.since(sent).saturating_sub(self.cx.peers.link(from).round_trip);
            self.cx.window.answered(own, others);
            self.replica.finish_pull(self.cx);
        }
    }
}
