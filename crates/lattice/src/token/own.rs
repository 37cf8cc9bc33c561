//! The edits that a session has made since it last saw all that its replicas had.
//!
//! Others' edits lie between them, which it has not seen. So no version vector names them: one that had the session's last
//! edit would have those too. They are kept as [spans](Span) of dots, and a run that nobody interrupts is one span.

use xxhash_rust::xxh3::xxh3_64;

use super::Name;
use super::blur::BlurredItems;
use crate::bounds::{MAX_SEEN_WHOLE, MAX_SPANS, crossed};
use crate::items::MAX_BATCH;
use crate::spans::Spans;
use crate::{Seen, Span};

/// An edit's answer adds up to so many. It must blur none for them, since a resend is bound to it.
const SPANS_OF_AN_ANSWER: usize = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct OwnEdits {
    pub spans: Spans,
    /// Covers what there was no room for. Among these dots the token cannot tell which it has seen.
    pub blurred: Seen,
    /// The only items for which that is so. Without them it is so for all of `items`.
    pub blurred_items: Option<BlurredItems>,
    /// Has every item that any of them is about.
    pub items: ItemFilter,
    /// Oldest first.
    pub whole: Vec<SeenWhole>,
}

/// The session has seen every edit of the item that the vector covers. It made them, or an answer was about them.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct SeenWhole {
    pub item: ItemKey,
    pub seen: Seen,
    pub source: Source,
}

/// How a session has come to see an item whole. Each has a room of its own, so its edits never push out what it was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    /// The vector covers no edit of the item that the token does not cover otherwise.
    OwnEdits,
    /// A `brief` claim has told its quantity.
    Claimed,
    /// From format 7 on: it came with `stale_token`.
    Refreshed,
}

impl Source {
    /// By their numbers in a token's bytes.
    pub const ALL: [Self; 3] = [Self::OwnEdits, Self::Claimed, Self::Refreshed];

    /// A claim's item stays one, so that only later claims push it out.
    fn after(self, earlier: Self) -> Self {
        if self == Self::OwnEdits || earlier == Self::Claimed { earlier } else { self }
    }
}

/// What a token has had no room for. It must be [blurred](OwnEdits::blur), or an edit would take too little in silence.
#[must_use]
enum Dropped {
    Item(SeenWhole),
    /// Covers the spans, which do not say of which items their edits are.
    Spans(Seen),
}

/// A hash of an item's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ItemKey(pub(super) u64);

impl ItemKey {
    pub fn of(item: &[u8]) -> Self {
        Self(xxh3_64(item))
    }
}

impl OwnEdits {
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty() && self.blurred.is_empty() && self.whole.is_empty()
    }

    /// Keeps its memory.
    pub fn clear(&mut self) {
        let Self { spans, blurred, blurred_items, items, whole } = self;
        spans.clear();
        blurred.clear();
        whole.clear();
        (*items, *blurred_items) = (ItemFilter::default(), None);
    }

    pub fn extend(&mut self, spans: impl IntoIterator<Item = Span>, items: ItemFilter) {
        self.spans.extend(spans);
        self.items.join(items);
    }

    pub fn seen_whole(&self, item: &[u8]) -> Option<&Seen> {
        self.whole.iter().find(|it| it.item == ItemKey::of(item)).map(|it| &it.seen)
    }

    pub fn note_whole(&mut self, mut new: SeenWhole) {
        if let Some(at) = self.whole.iter().position(|it| it.item == new.item) {
            let old = self.whole.remove(at);
            new.seen.join(&old.seen);
            new.source = new.source.after(old.source);
        }
        self.whole.push(new);
        if let Some(dropped) = self.drop_oldest_whole(MAX_SEEN_WHOLE + MAX_BATCH, 0) {
            self.blur(dropped);
        }
    }

    /// Drops the oldest of each source that has too many, but none of the `newest`.
    pub fn keep_whole(&mut self, newest: usize) {
        while let Some(dropped) = self.drop_oldest_whole(MAX_SEEN_WHOLE, newest) {
            self.blur(dropped);
        }
    }

    fn drop_oldest_whole(&mut self, most: usize, newest: usize) -> Option<Dropped> {
        if self.whole.len() <= most {
            return None;
        }
        let mut counts = [0; Source::ALL.len()];
        self.whole.iter().for_each(|it| counts[it.source as usize] += 1);
        let mut older = self.whole[..self.whole.len().saturating_sub(newest)].iter();
        let at = older.position(|it| counts[it.source as usize] > most)?;
        Some(Dropped::Item(self.whole.remove(at)))
    }

    fn blur(&mut self, dropped: Dropped) {
        match dropped {
            Dropped::Item(SeenWhole { source: Source::OwnEdits, .. }) => {}
            Dropped::Item(SeenWhole { item, seen, .. }) => {
                crossed!(MAX_SEEN_WHOLE, true);
                self.blur_item(item, &seen);
            }
            Dropped::Spans(seen) if !crossed!(MAX_SPANS, !seen.is_empty()) => {}
            Dropped::Spans(seen) => {
                self.blurred.join(&seen);
                self.blurred_items = None;
            }
        }
    }

    pub fn has_refreshed(&self) -> bool {
        self.whole.iter().any(|it| it.source == Source::Refreshed)
    }

    /// In format 6 both share one room.
    pub fn take_refreshed_for_claimed(&mut self) {
        let refreshed = self.whole.iter_mut().filter(|it| it.source == Source::Refreshed);
        refreshed.for_each(|it| it.source = Source::Claimed);
    }

    /// An item's vector goes on through the spans that touch it.
    pub fn lengthen_whole(&mut self, saw: &Seen) {
        for SeenWhole { seen, .. } in &mut self.whole {
            for span in self.spans.iter() {
                if span.after <= seen.get(span.origin).max(saw.get(span.origin)) {
                    seen.add(span.last_dot());
                }
            }
        }
    }

    /// Among these dots it cannot tell which of the item's edits it has seen.
    pub fn blurred_for(&self, item: &[u8]) -> Option<&Seen> {
        let is_listed = || self.blurred_items.as_ref().is_none_or(|it| it.has(ItemKey::of(item)));
        (!self.blurred.is_empty() && self.items.may_have(item) && is_listed()).then_some(&self.blurred)
    }

    pub fn blur_item(&mut self, item: ItemKey, seen: &Seen) {
        self.blurred.join(seen);
        self.items.join(ItemFilter::of(item.in_a_name()));
        self.blurred_items = self.blurred_items.take().and_then(|it| it.with(item));
    }

    fn blur_old_spans(&mut self, newest: usize) {
        let dropped = Dropped::Spans(self.spans.keep_newest(newest));
        self.blur(dropped);
    }

    pub fn join_but_for_spans(&mut self, other: &Self) {
        self.blurred_items = match (self.blurred_items.take(), &other.blurred_items) {
            (Some(ours), Some(theirs)) => ours.joined(theirs),
            (ours, None) => ours.filter(|_| other.blurred.is_empty()),
            (None, theirs) => theirs.clone().filter(|_| self.blurred.is_empty()),
        };
        self.blurred.join(&other.blurred);
        self.items.join(other.items);
        other.whole.iter().for_each(|it| self.note_whole(it.clone()));
    }

    pub fn make_room_for_an_answer(&mut self) {
        self.blur_old_spans(MAX_SPANS);
    }

    /// Lets `saw` stand for as much as it can, and bounds the rest.
    pub fn shorten(&mut self, saw: &mut Seen) {
        self.spans.move_into(saw);
        self.blur_old_spans(MAX_SPANS + SPANS_OF_AN_ANSWER);
        self.blurred.retain(|dot| !saw.has(dot));
        if self.blurred.is_empty() {
            self.blurred_items.iter_mut().for_each(BlurredItems::clear);
        }
        self.whole.retain(|it| !saw.covers(&it.seen));
        if self.is_empty() {
            self.clear();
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

#[test]
fn a_fresh_token_has_seen_of_its_item_what_it_blurred_to_make_room() {
    use crate::{Dot, Frontier, Origin};
    let dot = |number| Dot { origin: Origin(1), number };
    let through = |number| Frontier { turn: 0, seen: Seen::from_iter([dot(number)]) };
    let mut token = super::Token::default();
    token.extend();
    for item in 0..MAX_SEEN_WHOLE {
        token.refresh(&[ItemKey::of(&item.to_le_bytes())], &through(9), 0, &[]);
    }
    token.refresh(&[ItemKey::of(b"milk")], &through(5), 0, &[]);
    assert!(token.own().unwrap().blurred.has(dot(9)));
    assert!(token.has_seen_of(b"milk", dot(9)), "its repeat would get token_too_old");
}
