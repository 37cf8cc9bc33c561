//! The calls of one batch, on their way to a worker.
//!
//! A [`Call`] fills seven lines of cache, and its token owns several blocks of memory that the worker would free on
//! another thread's behalf. So a pipeline's reads and edits travel with their tokens still sealed, all in one string, and
//! become calls only on the worker's stack. A read of an unchanged list may never need its token opened.

use std::collections::VecDeque;
use std::ops::Range;

use trellis_lattice::{Key, prefetch};
use trellis_replica::{Action, PREFETCHED, ShardId, Token};

use crate::call::{Call, Unopened};

/// Few requests are shorter on the wire.
pub const REQUEST_BYTES: usize = 64;
/// Further on, the processor sees for itself what will be read next.
const START_BYTES: usize = 1024;

/// Where a call belongs, and how its answer is known.
#[derive(Clone, Copy)]
pub struct Label {
    pub tag: u64,
    pub shard: ShardId,
    /// The hash of the object's name.
    pub list: u64,
}

pub struct Tagged {
    pub tag: u64,
    pub shard: ShardId,
    /// The hash of the object's name.
    pub list: u64,
    pub call: Call,
}

enum Packed {
    Opened(Box<Call>),
    Sealed {
        key: Key,
        token: Range<u32>,
        /// Its place in `edits`. None for a read.
        edit: Option<u16>,
        parts: u8,
    },
}

#[derive(Default)]
pub struct Calls {
    /// None once it has been taken.
    calls: VecDeque<(Label, Option<Packed>)>,
    edits: Vec<Action>,
    tokens: String,
}

impl Calls {
    pub fn of_one(label: Label, call: Call) -> Self {
        Self { calls: [(label, Some(Packed::Opened(Box::new(call))))].into(), ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.calls.len()
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// The first call makes room for `expected` in all.
    pub fn push(&mut self, label: Label, call: Call, expected: usize) {
        self.push_packed(label, Packed::Opened(Box::new(call)), expected);
    }

    /// As [`Self::push`], for a call that [may be opened later](Unopened::may_be_opened_later).
    #[inline]
    pub fn push_sealed(&mut self, label: Label, call: Unopened, expected: usize) {
        debug_assert!(call.may_be_opened_later());
        let Unopened { key, action, parts, token } = call;
        if self.tokens.is_empty() && !token.is_empty() {
            self.tokens.reserve_exact(expected * REQUEST_BYTES);
        }
        let start = self.tokens.len() as u32;
        self.tokens.push_str(token);
        let edit = (!matches!(action, Action::Read)).then(|| {
            if self.edits.is_empty() {
                self.edits.reserve_exact(expected.div_ceil(6));
            }
            self.edits.push(action);
            u16::try_from(self.edits.len() - 1).expect("a slice of a batch is shorter")
        });
        self.push_packed(
            label,
            Packed::Sealed { key, token: start..self.tokens.len() as u32, edit, parts },
            expected,
        );
    }

    #[inline]
    fn push_packed(&mut self, label: Label, packed: Packed, expected: usize) {
        if self.calls.is_empty() {
            self.calls.reserve_exact(expected);
        }
        self.calls.push_back((label, Some(packed)));
    }

    pub fn retain(&mut self, mut keeps: impl FnMut(Label) -> bool) {
        self.calls.retain(|(label, _)| keeps(*label));
    }

    pub fn tags(&self) -> impl Iterator<Item = u64> {
        self.calls.iter().map(|(label, _)| label.tag)
    }

    /// They were written on another core.
    pub fn prefetch(&self) {
        let (calls, _) = self.calls.as_slices();
        prefetch(&calls[..calls.len().min(PREFETCHED)]);
        prefetch(&self.edits[..self.edits.len().min(PREFETCHED / 4)]);
        prefetch(&self.tokens.as_bytes()[..self.tokens.len().min(START_BYTES)]);
    }

    /// A call that has not been taken.
    #[inline]
    pub fn peek(&self, at: usize) -> (&Label, &Key, &Action) {
        static READ: Action = Action::Read;
        let (label, packed) = &self.calls[at];
        match packed.as_ref().expect("it has not been taken") {
            Packed::Opened(call) => (label, &call.key, &call.action),
            Packed::Sealed { key, edit, .. } => {
                (label, key, edit.map_or(&READ, |at| &self.edits[usize::from(at)]))
            }
        }
    }

    /// Forgets so many calls, which have been taken.
    pub fn drop_front(&mut self, count: usize) {
        debug_assert!(self.calls.range(..count).all(|(_, packed)| packed.is_none()));
        self.calls.drain(..count);
    }

    /// The others keep their places. If the text of a token comes with it, its session is empty until that is opened.
    #[inline]
    pub fn take(&mut self, at: usize) -> (Tagged, Option<&str>) {
        let (Label { tag, shard, list }, ref mut packed) = self.calls[at];
        match packed.take().expect("it is taken once") {
            Packed::Opened(call) => (Tagged { tag, shard, list, call: *call }, None),
            Packed::Sealed { key, token, edit, parts } => {
                let take = |at| std::mem::replace(&mut self.edits[usize::from(at)], Action::Read);
                let mut call = Call::new(key, Token::default(), edit.map_or(Action::Read, take));
                call.parts = parts;
                (
                    Tagged { tag, shard, list, call },
                    Some(&self.tokens[token.start as usize..token.end as usize]),
                )
            }
        }
    }
}

#[test]
fn the_calls_that_are_kept_come_out_in_order_with_their_own_tokens_and_edits() {
    use trellis_replica::RequestId;
    let (mut calls, key) = (Calls::default(), Key::new('l', "home"));
    let action = |tag: u64| match tag % 3 {
        0 => Action::Read,
        _ => Action::edit(RequestId([tag as u8; 16]), Default::default()),
    };
    let token = |tag: u64| (!tag.is_multiple_of(4)).then(|| tag.to_string().repeat(tag as usize % 5));
    for tag in 0..40 {
        let (label, key, action) = (Label { tag, shard: ShardId(0), list: tag }, key.clone(), action(tag));
        match &token(tag) {
            Some(token) => calls.push_sealed(label, Unopened { key, action, parts: 1, token }, 1),
            None => calls.push(label, Call::new(key, Token::default(), action), 1),
        }
    }
    calls.retain(|label| label.list % 7 != 1);
    for tag in (0..40).filter(|tag| tag % 7 != 1) {
        assert_eq!(format!("{:?}", calls.peek(0).2), format!("{:?}", action(tag)));
        let (next, sealed) = calls.take(0);
        assert_eq!((next.tag, sealed), (tag, token(tag).as_deref()));
        assert_eq!(format!("{:?}", next.call.action), format!("{:?}", action(tag)));
        calls.drop_front(1);
    }
    assert!(calls.is_empty());
}
