//! The edits that a session has made since it last saw all that its replicas had.
//!
//! Others' edits lie between them, which it has not seen. So no version vector names them: one that had the session's last
//! edit would have those too. They are kept as [spans](Span) of dots, and a run that nobody interrupts is one span.

use xxhash_rust::xxh3::xxh3_64;

use super::Name;
use crate::spans::Spans;
use crate::{Seen, Span};

/// About 1 KiB at most.
const MAX_SPANS: usize = 256;
const MAX_SEEN_WHOLE: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct OwnEdits {
    pub spans: Spans,
    /// Covers the spans for which there was no room. Among these dots the token cannot tell its own edits from others'.
    pub blurred: Seen,
    /// Has every item that any of them is about.
    pub items: ItemFilter,
    /// Oldest first. These only spare refusals, so any may be dropped.
    pub whole: Vec<SeenWhole>,
}

/// The session has made or seen every edit of the item with this hash that the vector covers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct SeenWhole {
    pub item: u64,
    pub seen: Seen,
}

impl SeenWhole {
    pub fn new(item: &[u8], seen: Seen) -> Self {
        Self { item: xxh3_64(item), seen }
    }
}

impl OwnEdits {
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty() && self.blurred.is_empty()
    }

    pub fn extend(&mut self, spans: impl IntoIterator<Item = Span>, items: ItemFilter) {
        self.spans.extend(spans);
        self.items.join(items);
    }

    pub fn seen_whole(&self, item: &[u8]) -> Option<&Seen> {
        self.whole.iter().find(|it| it.item == xxh3_64(item)).map(|it| &it.seen)
    }

    pub fn note_whole(&mut self, mut new: SeenWhole) {
        self.whole.retain(|it| {
            if it.item == new.item {
                new.seen.join(&it.seen);
            }
            it.item != new.item
        });
        self.whole.push(new);
        self.whole.drain(..self.whole.len().saturating_sub(MAX_SEEN_WHOLE));
    }

    /// Lets `saw` stand for as much as it can, and bounds the rest.
    pub fn shorten(&mut self, saw: &mut Seen) {
        self.spans.move_into(saw);
        self.blurred.join(&self.spans.keep_newest(MAX_SPANS));
        self.blurred.retain(|dot| !saw.has(dot));
        if self.is_empty() {
            *self = Self::default();
        }
    }
}

/// A Bloom filter of items.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ItemFilter(pub u64);

impl ItemFilter {
    /// From a [name's](Name::item) hash.
    pub fn of(hash: u16) -> Self {
        Self(if hash == Name::ANY_ITEM { u64::MAX } else { 1 << (hash >> 10) })
    }

    pub fn join(&mut self, other: Self) {
        self.0 |= other.0;
    }

    pub fn may_have(self, item: &[u8]) -> bool {
        self.0 & Self::of(Name::hash_of_item(item)).0 != 0
    }
}
