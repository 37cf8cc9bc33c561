//! Listing a shard for a peer that is catching up.
//!
//! The peer will conclude that it has everything, so a page must never leave out an object without saying so. Each
//! names the keys that it covers and the listing that it is of. A listing lives in the shard's memory: it ends when
//! this incarnation does, or the shard is erased, and then none of its pages leaves, whatever a late scan returns.
//!
//! It takes two passes. The first names the objects that were in memory when it began. Every other object was in
//! the store by then, so the second may read it at any later time. That pass is left out if it could find nothing.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::{Arc, Weak};
use std::time::Duration;

use rand::Rng;
use serde::{Deserialize, Serialize};
use trellis_lattice::{Key, Object, Origin, Seen};
use trellis_mesh::{Lane, NodeId};

use crate::disk::job::{Job, Work, object_key, shard_end};
use crate::host::context::Context;
use crate::message::Message;
use crate::object::slot::{Head, decode_row};
use crate::replica::Replica;
use crate::shard::Shard;
use crate::store::{Hole, Store, Table};
use crate::{Frontier, Limits, ShardId, wire};

/// How far every object of a shard has come: it has these edits, and the Raft entries up to this index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub have: Seen,
    pub index: u64,
}

impl Mark {
    pub fn covers(&self, other: &Self) -> bool {
        self.index >= other.index && self.have.covers(&other.have)
    }

    pub fn meet(&self, other: &Self) -> Self {
        Self { have: self.have.meet(&other.have), index: self.index.min(other.index) }
    }
}

/// What a listing is asked to name: the objects from this key on that have gone beyond this mark.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scope {
    pub start: Vec<u8>,
    pub since: Mark,
    /// Only the last pass moves a bookmark. So an asker that a restart has cut short wants every object in that one.
    pub in_one_pass: bool,
}

/// A scope, and how far the replica that lists it had come.
#[derive(Debug)]
struct Selection {
    scope: Scope,
    to: Mark,
}

impl Selection {
    /// Dots are numbered across the shard, so an object's own version vector says whether it has changed.
    fn includes(&self, seen: &Seen, index: u64) -> bool {
        let from = &self.scope.since;
        let behind_on = |origin| self.to.have.get(origin) > from.have.get(origin);
        // An object that has retired an origin no longer shows that it has that origin's edits.
        (self.to.index > from.index || seen.retirements() > 0) && index > from.index
            || seen.iter().any(|dot| !from.have.has(dot) && behind_on(dot.origin))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pass {
    Memory,
    Store,
}

/// A place in a listing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    pub pass: Pass,
    pub key: Vec<u8>,
}

/// One listing by one incarnation. Pages of two listings do not add up: an object may be in the first pass of one
/// and the second pass of the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListingId {
    pub server: Origin,
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub key: Key,
    pub frontier: Frontier,
    pub index: u64,
    /// The version vector is left out, so the asker must fetch the object from the lister, whatever it has.
    pub is_abridged: bool,
    /// About the size of the whole object. The asker's window counts it.
    pub bytes: u32,
}

impl Summary {
    fn new(key: Key, head: &Head, seen: Seen, bytes: u32) -> Self {
        Self {
            key,
            frontier: Frontier { turn: head.turn, seen },
            index: head.index,
            is_abridged: false,
            bytes,
        }
    }
}

/// Names every object of the scope from `from` up to `next`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub listing: ListingId,
    /// Comes with the first page only.
    pub heading: Option<Heading>,
    pub from: Cursor,
    /// None after the last object.
    pub next: Option<Cursor>,
    pub objects: Vec<Summary>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heading {
    /// What a replica has once it covers every object of every page.
    pub to: Mark,
    pub last_pass: Pass,
    /// If not, the lister's disk is damaged. Its objects are worth having, but some may be missing.
    pub is_conclusive: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Query {
    Begin(Scope),
    Page(Cursor),
    /// Goes there and back behind the pages and the fetched objects, to tell a late answer from a lost one.
    Poll(Duration),
    /// No more pages are wanted.
    End,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Page(Page),
    /// Whatever was asked before `sent` has been answered ahead of this, unless the store is being read for it.
    Polled {
        server: Origin,
        sent: Duration,
        reads_page: bool,
        reads_objects: bool,
    },
    /// This replica cannot go on with the listing. The asker must begin another.
    Declined,
}

/// The listings that a shard is serving, at most one for each peer.
#[derive(Default)]
pub struct Listings(BTreeMap<NodeId, Listing>);

struct Listing {
    /// The asker's number for its catch-up.
    pull: u64,
    id: ListingId,
    /// Scans hold it weakly, so that those of an ended listing are skipped.
    selection: Arc<Selection>,
    last_pass: Pass,
    is_conclusive: bool,
    /// By key.
    in_memory: Vec<Summary>,
    is_scanning: bool,
    wanted_at: Duration,
}

impl Listings {
    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn expire(&mut self, cx: &Context) {
        self.0.retain(|_, listing| cx.since(listing.wanted_at) < cx.settings.limits.transfer_life);
    }

    fn wanted(&mut self, cx: &Context, by: NodeId, pull: u64) -> Option<&mut Listing> {
        let listing = self.0.get_mut(&by).filter(|listing| listing.pull == pull)?;
        listing.wanted_at = cx.now();
        Some(listing)
    }
}

impl Listing {
    fn memory_page(&self, from: Cursor, limits: &Limits) -> Page {
        let start = self.selection.scope.start.clone();
        let (objects, rest) =
            if self.defers_memory() { Default::default() } else { self.in_memory_from(&from.key, limits) };
        let heading = (from.key == start).then(|| Heading {
            to: self.selection.to.clone(),
            last_pass: self.last_pass,
            is_conclusive: self.is_conclusive,
        });
        let next = match rest {
            Some(next) => Some(Cursor { pass: Pass::Memory, key: next.key.as_bytes().to_vec() }),
            None => (self.last_pass == Pass::Store).then_some(Cursor { pass: Pass::Store, key: start }),
        };
        self.abridge(Page { listing: self.id, heading, from, next, objects }, limits)
    }

    fn defers_memory(&self) -> bool {
        self.selection.scope.in_one_pass && self.last_pass == Pass::Store
    }

    /// As many as fit in a page, and the first that does not.
    fn in_memory_from(&self, key: &[u8], limits: &Limits) -> (Vec<Summary>, Option<&Summary>) {
        let mut rest = &self.in_memory[self.in_memory.partition_point(|it| *it.key.as_bytes() < *key)..];
        let (mut objects, mut bytes) = (Vec::new(), 0);
        while bytes < limits.listing_bytes
            && let Some(summary) = rest.split_off_first()
        {
            bytes += wire::size(summary);
            objects.push(summary.clone());
        }
        (objects, rest.first())
    }

    /// Adds the objects from memory to a page of the store. The page then ends where the shorter of the two does.
    fn add_deferred(&self, page: &mut Page, limits: &Limits) {
        let (objects, rest) = self.in_memory_from(&page.from.key, limits);
        let end_of_memory = rest.map(|it| Cursor { pass: Pass::Store, key: it.key.as_bytes().to_vec() });
        page.next = page.next.take().into_iter().chain(end_of_memory).min();
        page.objects.extend(objects);
        page.objects.retain(|it| page.next.as_ref().is_none_or(|next| *it.key.as_bytes() < *next.key));
        page.objects.sort_unstable_by(|a, b| a.key.cmp(&b.key));
    }

    /// A long version vector could only spare a fetch, and an asker that has copied nothing yet will need that anyway.
    fn abridge(&self, mut page: Page, limits: &Limits) -> Page {
        if self.is_conclusive && self.selection.scope.since.index == 0 {
            for long in
                page.objects.iter_mut().filter(|it| it.frontier.seen.iter().len() > limits.spelled_origins)
            {
                (long.frontier.seen, long.is_abridged) = (Seen::default(), true);
            }
        }
        page
    }
}

/// The store's part of one page.
pub struct Scan {
    to: NodeId,
    listing: ListingId,
    selection: Weak<Selection>,
    from_key: Vec<u8>,
    listing_bytes: usize,
    scan_bytes: usize,
}

impl Scan {
    /// Whom the page is for, and the page. None if nobody waits for it any more.
    pub fn run<S: Store>(
        self,
        store: &S,
        shard: ShardId,
        holes: &mut Vec<Hole>,
    ) -> Result<Option<(NodeId, Page)>, S::Error> {
        let Some(selection) = self.selection.upgrade() else { return Ok(None) };
        let end = shard_end(shard);
        let (mut objects, mut next, mut listed, mut read) = (Vec::new(), None, 0, 0);
        let scanned =
            store.scan(Table::Objects, &object_key(shard, &self.from_key)..&end, false, &mut |key, row| {
                let key = &key[size_of::<ShardId>()..];
                if listed >= self.listing_bytes || read >= self.scan_bytes {
                    next = Some(Cursor { pass: Pass::Store, key: key.to_vec() });
                    return ControlFlow::Break(());
                }
                read += row.len();
                let ((head, seen), _) = decode_row(row).expect("the store returns what was written to it");
                if let Some(key) =
                    Key::from_bytes(key).filter(|_| selection.includes(&seen, head.least_index()))
                {
                    let summary = Summary::new(key, &head, seen, row.len().try_into().unwrap_or(u32::MAX));
                    listed += wire::size(&summary);
                    objects.push(summary);
                }
                ControlFlow::Continue(())
            });
        // A hole that is new ends the listing. One that was known is why its heading promises nothing.
        holes.extend(scanned.map(|()| Vec::new()).or_else(S::holes_behind)?);
        let from = Cursor { pass: Pass::Store, key: self.from_key };
        Ok(Some((self.to, Page { listing: self.listing, heading: None, from, next, objects })))
    }
}

impl Replica {
    /// A scan that ran while the shard was being erased has found only a part of it. Its listing is gone by then.
    pub fn on_scanned(&mut self, cx: &mut Context, to: NodeId, mut page: Page) {
        page.objects.retain(|it| !self.cannot_share(&it.key, &it.frontier.seen));
        let Some(listing) = self.listings.0.get_mut(&to).filter(|it| it.id == page.listing) else { return };
        listing.is_scanning = false;
        page.objects
            .retain(|stored| listing.in_memory.binary_search_by(|it| it.key.cmp(&stored.key)).is_err());
        if listing.defers_memory() {
            listing.add_deferred(&mut page, &cx.settings.limits);
        }
        let (pull, page) = (listing.pull, listing.abridge(page, &cx.settings.limits));
        self.send(cx, to, Lane::Bulk, &Message::Listed(pull, Reply::Page(page)));
    }

    fn serve_page(&mut self, cx: &mut Context, to: NodeId, pull: u64, from: Cursor) -> Option<Reply> {
        let listing = self.listings.wanted(cx, to, pull);
        let Some(listing) = listing.filter(|listing| from.key >= listing.selection.scope.start) else {
            return Some(Reply::Declined);
        };
        if from.pass == Pass::Memory {
            return Some(Reply::Page(listing.memory_page(from, &cx.settings.limits)));
        }
        if !std::mem::replace(&mut listing.is_scanning, true) {
            cx.counters.store_scans += 1;
            let Limits { listing_bytes, scan_bytes, .. } = cx.settings.limits;
            let (listing, selection) = (listing.id, Arc::downgrade(&listing.selection));
            let scan = Scan { to, listing, selection, from_key: from.key, listing_bytes, scan_bytes };
            cx.outbox.run(Job { shard: self.id, work: Work::Scan(scan) });
        }
        None
    }
}

impl<O: Object> Shard<O> {
    pub fn on_query(&mut self, cx: &mut Context, from: NodeId, pull: u64, query: Query) {
        let reply = match query {
            // Until the log is replayed, objects lack some of what the streams say that they have.
            Query::Begin(_) if self.replica.checkpoints.replaying > 0 => None,
            Query::Begin(scope) => {
                let start = Cursor { pass: Pass::Memory, key: scope.start.clone() };
                if self.replica.listings.wanted(cx, from, pull).is_none() {
                    let listing = self.begin_listing(cx, pull, scope);
                    self.replica.listings.0.insert(from, listing);
                }
                self.replica.serve_page(cx, from, pull, start)
            }
            Query::Page(cursor) => self.replica.serve_page(cx, from, pull, cursor),
            Query::Poll(sent) => Some(Reply::Polled {
                server: self.replica.origin,
                sent,
                reads_page: self.replica.listings.wanted(cx, from, pull).is_some_and(|it| it.is_scanning),
                reads_objects: self.cache.reads_for_catch_up_of(from),
            }),
            Query::End => {
                self.replica.listings.0.retain(|node, listing| (*node, listing.pull) != (from, pull));
                None
            }
        };
        if let Some(reply) = reply {
            self.replica.send(cx, from, Lane::Bulk, &Message::Listed(pull, reply));
        }
    }

    fn begin_listing(&self, cx: &mut Context, pull: u64, scope: Scope) -> Listing {
        let replica = &self.replica;
        let selection = Selection { scope, to: replica.mark() };
        let selected = self.cache.slots.values().filter(|slot| {
            selection.includes(slot.seen(), slot.head.least_index())
                && *slot.key.as_bytes() >= *selection.scope.start
        });
        let mut in_memory: Vec<_> = selected
            .map(|slot| Summary::new(slot.key.clone(), &slot.head, slot.seen().clone(), slot.counted_bytes))
            .collect();
        in_memory.retain(|it| !replica.cannot_share(&it.key, &it.frontier.seen));
        in_memory.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        let only_in_store = [&self.cache.evicted, &replica.checkpoints.restored];
        let needs_store = only_in_store.iter().any(|all| selection.includes(&all.seen, all.index));
        Listing {
            pull,
            id: ListingId { server: replica.origin, number: cx.rng.random() },
            selection: Arc::new(selection),
            last_pass: if needs_store { Pass::Store } else { Pass::Memory },
            is_conclusive: !replica.damage.withholds_progress(replica.id),
            in_memory,
            is_scanning: false,
            wanted_at: cx.now(),
        }
    }
}
