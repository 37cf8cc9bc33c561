//! An object in memory, with what the protocol keeps beside it.

use std::collections::VecDeque;
use std::hint::black_box;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use trellis_lattice::{Key, Malformed, Object, Point, Seen};

use super::edit_ids::EditIds;
use super::history::{History, Lookups};
use crate::disk::salvage::Salvaged;
use crate::host::context::Context;
use crate::order::ask::Ask;
use crate::order::lead::Desk;
use crate::spread::fetch::Fetching;
use crate::spread::read::Reader;
use crate::spread::stream::Delayed;
use crate::{BatchId, Frontier, PREFETCHED, wire};

/// Where `agreed` stands in the object's sequence of entries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Head {
    pub turn: u64,
    pub position: u64,
    pub stamp: u64,
    /// The highest id among its outcomes, by [`rank`](super::history::rank).
    pub newest_id: u64,
    /// The Raft index of its last entry, as far as is known. Catching up goes by it.
    pub index: u64,
}

pub struct Slot<O> {
    pub key: Key,
    pub head: Head,
    pub object: O,
    pub ids: EditIds,
    pub history: History,
    pub busy: Option<Box<Busy>>,
    /// It shows an edit of this node's that is only safe once this batch is.
    pub written_in: BatchId,
    /// Visited since eviction last looked at it.
    pub used: bool,
    /// The memory that it was last counted at.
    pub counted_bytes: u32,
    /// The generation of the checkpoint that will hold, or holds, its latest state.
    pub saved_by: u64,
    pub listed_dirty: bool,
    pub changed: bool,
    pub stirred: bool,
    pub listed_busy: bool,
}

/// Everything that waits on an object. Most objects have none of it.
#[derive(Default)]
pub struct Busy {
    pub delayed: Vec<Delayed>,
    pub salvaged: Vec<Salvaged>,
    pub readers: Vec<Reader>,
    pub asks: VecDeque<Ask>,
    pub desk: Option<Desk>,
    pub fetching: Fetching,
    pub lookups: Lookups,
}

impl Busy {
    pub fn is_idle(&self, now: Duration) -> bool {
        self.delayed.is_empty()
            && self.salvaged.is_empty()
            && self.readers.is_empty()
            && self.asks.is_empty()
            && self.desk.is_none()
            && self.fetching.is_idle(now)
    }
}

/// The start of a stored object, which a scan can read without knowing the object's type.
pub fn decode_row(row: &[u8]) -> Result<((Head, Seen), &[u8]), Malformed> {
    wire::decode_front(row)
}

/// Brings a few objects into the processor's cache in two sweeps, so that the waits for memory overlap.
pub fn prefetch<'a, O: Object>(slots: impl Iterator<Item = &'a Slot<O>>) {
    let slots: SmallVec<[_; PREFETCHED]> = slots.collect();
    slots.iter().for_each(|slot| slot.prefetch());
    slots.iter().for_each(|slot| slot.prefetch_contents());
}

impl<O: Object> Slot<O> {
    pub fn new(key: Key, row: Option<&[u8]>, ids: EditIds) -> Result<Self, Malformed> {
        let (head, object) = match row {
            Some(row) => {
                let ((head, _), object) = decode_row(row)?;
                (head, O::decode(&key, object)?)
            }
            None => (Head::default(), O::empty(&key)),
        };
        Ok(Self {
            key,
            history: History::stored(&head),
            head,
            object,
            ids,
            busy: None,
            written_in: BatchId::default(),
            used: false,
            counted_bytes: 0,
            saved_by: 0,
            listed_dirty: false,
            changed: false,
            stirred: false,
            listed_busy: false,
        })
    }

    /// Touches the slot's own cache lines.
    fn prefetch(&self) {
        black_box((self.head.turn, self.used, self.history.stored_through, self.object.heap_bytes()));
        black_box((self.ids.heap_bytes(), self.key.kind(), self.seen().is_empty()));
    }

    /// Touches what the slot points to.
    fn prefetch_contents(&self) {
        self.object.prefetch();
        self.ids.prefetch();
    }

    pub fn encode_row(&self, out: &mut Vec<u8>) {
        wire::append(out, &(&self.head, self.seen()));
        self.object.encode(out);
    }

    pub fn seen(&self) -> &Seen {
        self.object.seen(Point::Merged)
    }

    pub fn frontier(&self, point: Point) -> Frontier {
        Frontier { turn: self.head.turn, seen: self.object.seen(point).clone() }
    }

    pub fn covers(&self, frontier: &Frontier) -> bool {
        self.head.turn >= frontier.turn && self.seen().covers(&frontier.seen)
    }

    pub fn busy(&mut self) -> &mut Busy {
        self.busy.get_or_insert_default()
    }

    /// Brings the host's count of cached bytes up to date.
    pub fn recount(&mut self, cx: &mut Context) {
        const MAP_ENTRY: usize = 56;
        let heap = self.object.heap_bytes() + self.ids.heap_bytes() + self.history.heap_bytes();
        let bytes = size_of::<Self>() + MAP_ENTRY + heap;
        cx.cached_bytes = cx.cached_bytes + bytes - self.counted_bytes as usize;
        self.counted_bytes = bytes as u32;
    }
}
