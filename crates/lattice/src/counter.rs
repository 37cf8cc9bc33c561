//! A counter: additions merge freely, while resetting and taking from it are ordered.
//!
//! The additions are the edits of one item in a bag. A reset removes the agreed ones. A take leaves them be,
//! and adds to an agreed total that is subtracted.

use crate::bag::{Bag, Kind};
use crate::wire::{Put, Reader, clamp};
use crate::{
    Cut, Dot, EditBytes, Garbage, Key, MAX_AMOUNT, Malformed, Object, Point, Rejected, Seen, Submission,
};

/// The first letter of a counter's key.
pub const KIND: char = 'c';

const ITEM: &[u8] = b"n";

#[derive(Clone, Debug, Default)]
pub struct Counter {
    additions: Bag,
    /// Since the last reset.
    taken: i64,
}

impl Counter {
    fn value(&self, point: Point) -> i64 {
        clamp(self.additions.sum(ITEM, point) - i128::from(self.taken))
    }
}

impl Object for Counter {
    fn empty(_: &Key) -> Self {
        Self::default()
    }

    fn decode(_: &Key, bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        Ok(Self { taken: reader.signed()?, additions: Bag::decode(reader)? })
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.put_signed(self.taken);
        self.additions.encode(out);
    }

    fn is_agreed_uncounted(&self) -> bool {
        self.additions.is_agreed_uncounted()
    }

    fn edits_to_encode(&self) -> usize {
        self.additions.edits_to_encode()
    }

    fn heap_bytes(&self) -> usize {
        self.additions.heap_bytes()
    }

    fn bytes_per_young_edit(&self) -> usize {
        self.additions.bytes_per_young_edit()
    }

    fn warm_up(&mut self) {
        self.additions.warm_up();
    }

    fn collectable_bytes(&self) -> usize {
        self.additions.collectable_bytes()
    }

    fn seen(&self, point: Point) -> &Seen {
        self.additions.seen(point)
    }

    fn view(&self, point: Point, out: &mut Vec<u8>) {
        out.put_signed(self.value(point));
    }

    fn prepare(&mut self, submission: &Submission, change: &mut Vec<u8>) -> Result<(), Rejected> {
        let Edit::Add(amount) = Edit::decode(submission.edit).map_err(|_| Rejected::Malformed)?;
        self.additions.prepare(submission, ITEM, Kind::Count, amount, change)
    }

    fn apply(&mut self, dot: Dot, author: &Seen, change: &[u8]) -> Result<(), Malformed> {
        self.additions.apply(dot, author, change)
    }

    fn unagreed(&self, delta: &mut Vec<u8>) {
        self.additions.unagreed(delta);
    }

    fn unagreed_beyond(&self, seen: &Seen, delta: &mut Vec<u8>) {
        self.additions.unagreed_beyond(seen, delta);
    }

    fn unagreed_edits(&self) -> usize {
        self.additions.unagreed_edits()
    }

    fn merge(&mut self, delta: &[u8], retired: &Seen) -> Result<(), Malformed> {
        self.additions.join(delta, Point::Merged, retired)
    }

    fn agree(&mut self, delta: &[u8]) -> Result<(), Malformed> {
        self.additions.join(delta, Point::Agreed, &Seen::default())
    }

    fn difference(&self, turn: u64, seen: &Seen, out: &mut Vec<u8>) -> bool {
        self.additions.difference(turn, seen, out, |out| out.put_signed(self.taken))
    }

    fn has_difference(&self, turn: u64, seen: &Seen) -> bool {
        self.additions.has_difference(turn, seen)
    }

    fn join_difference(&mut self, bytes: &[u8], is_behind: bool, retired: &Seen) -> Result<(), Malformed> {
        let mut reader = Reader(bytes);
        let taken = reader.signed()?;
        self.additions.join_difference(reader, is_behind, retired)?;
        if is_behind {
            self.taken = taken;
        }
        Ok(())
    }

    fn delta_within<'a>(&self, difference: &'a [u8]) -> Result<&'a [u8], Malformed> {
        let mut reader = Reader(difference);
        reader.signed()?;
        Bag::delta_within(reader)
    }

    fn step(&mut self, turn: u64, operation: &[u8], outcome: &mut Vec<u8>) -> Result<(), Malformed> {
        let value = self.value(Point::Agreed);
        let taken = match Operation::decode(operation)? {
            Operation::Reset => {
                self.additions.clear_agreed(turn);
                self.taken = 0;
                value
            }
            Operation::Take(wanted) => {
                let taken = clamp(wanted.into()).min(value.max(0));
                self.taken = self.taken.saturating_add(taken);
                taken
            }
        };
        outcome.put_signed(taken);
        outcome.put_signed(value - taken);
        Ok(())
    }

    fn garbage(&self) -> Garbage {
        self.additions.garbage()
    }

    fn cut(&self, stable: &Cut, is_ended: impl Fn(Dot) -> bool) -> Option<Cut> {
        self.additions.cut(stable, is_ended)
    }

    fn is_ripe(&self, cut: &Cut) -> bool {
        self.additions.is_ripe(cut)
    }

    fn has_pile_to_fold(&self) -> bool {
        self.additions.has_pile_to_fold()
    }

    fn collect(&mut self, turn: u64, cut: &Cut) {
        self.additions.collect(turn, cut);
    }

    fn idle_origins(&self) -> usize {
        self.additions.idle_origins()
    }

    fn retire(&mut self, last_dots: &Seen) {
        self.additions.retire(last_dots);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edit {
    /// The amount may be negative.
    Add(i64),
}

impl Edit {
    pub fn encode(self) -> EditBytes {
        let Self::Add(amount) = self;
        let mut bytes = EditBytes::new();
        bytes.put_signed(amount);
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let amount = reader.signed()?;
        reader.finish()?;
        if (-MAX_AMOUNT..=MAX_AMOUNT).contains(&amount) { Ok(Self::Add(amount)) } else { Err(Malformed) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Takes away all that it sees, whether that is above or below zero.
    Reset,
    /// Takes this much, or what there is if that is less.
    Take(u64),
}

impl Operation {
    pub fn encode(self) -> Vec<u8> {
        let mut bytes = Vec::new();
        match self {
            Self::Reset => bytes.put_byte(0),
            Self::Take(amount) => {
                bytes.put_byte(1);
                bytes.put_number(amount);
            }
        }
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let operation = match reader.byte()? {
            0 => Self::Reset,
            1 => Self::Take(reader.number()?),
            _ => return Err(Malformed),
        };
        reader.finish().map(|()| operation)
    }
}

/// The operation saw `taken + left`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub taken: i64,
    pub left: i64,
}

impl Outcome {
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let outcome = Self { taken: reader.signed()?, left: reader.signed()? };
        reader.finish().map(|()| outcome)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct View {
    pub value: i64,
}

impl View {
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let view = Self { value: reader.signed()? };
        reader.finish().map(|()| view)
    }
}
