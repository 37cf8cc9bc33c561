//! A register: bytes that change only by an ordered compare-and-set on their version. It takes no edits.

use crate::points::Points;
use crate::wire::{Put, Reader};
use crate::{Accepted, Cut, Dot, Garbage, Key, Malformed, Object, Point, Rejected, Seen, Submission};

/// The first letter of a register's key.
pub const KIND: char = 'r';

#[derive(Clone, Debug, Default)]
pub struct Register {
    seen: Points,
    version: u64,
    value: Vec<u8>,
}

impl Register {
    fn join(&mut self, delta: &[u8], point: Point) -> Result<(), Malformed> {
        let mut reader = Reader(delta);
        let span = self.seen.read_span(&mut reader, point)?;
        reader.finish()?;
        self.seen.join(&span.merged, point);
        Ok(())
    }
}

impl Object for Register {
    fn empty(_: &Key) -> Self {
        Self::default()
    }

    fn decode(_: &Key, bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        Ok(Self { seen: Points::read(&mut reader)?, version: reader.number()?, value: reader.0.to_vec() })
    }

    fn encode(&self, out: &mut Vec<u8>) {
        self.seen.write(out);
        self.view(Point::Agreed, out);
    }

    fn heap_bytes(&self) -> usize {
        self.seen.heap_bytes() + self.value.capacity()
    }

    fn seen(&self, point: Point) -> &Seen {
        self.seen.at(point)
    }

    fn view(&self, _: Point, out: &mut Vec<u8>) {
        out.put_number(self.version);
        out.put(&self.value);
    }

    fn prepare(&mut self, _: &Submission, _: &mut Vec<u8>) -> Result<Accepted, Rejected> {
        Err(Rejected::Malformed)
    }

    fn apply(&mut self, dot: Dot, _: &Seen, change: &[u8]) -> Result<(), Malformed> {
        if change.is_empty() && dot.is_edit() && self.seen.see(dot) { Ok(()) } else { Err(Malformed) }
    }

    fn unagreed_beyond(&self, _: &Seen, delta: &mut Vec<u8>) {
        self.seen.write(delta);
    }

    fn unagreed_edits(&self) -> usize {
        0
    }

    fn merge(&mut self, delta: &[u8], _: &Seen) -> Result<(), Malformed> {
        self.join(delta, Point::Merged)
    }

    fn agree(&mut self, delta: &[u8]) -> Result<(), Malformed> {
        self.join(delta, Point::Agreed)
    }

    fn step(&mut self, operation: &[u8], outcome: &mut Vec<u8>) -> Result<(), Malformed> {
        let Operation { expected, value } = Operation::decode(operation)?;
        let stored = expected == self.version && expected < u64::MAX;
        if stored {
            self.version += 1;
            self.value = value.to_vec();
        }
        outcome.put_byte(stored.into());
        outcome.put_number(self.version);
        Ok(())
    }

    fn garbage(&self) -> Garbage {
        Garbage::None
    }

    fn cut(&self, _: &Cut, _: impl Fn(Dot) -> bool) -> Option<Cut> {
        None
    }

    fn collect(&mut self, _: u64, _: &Cut) {}

    fn idle_origins(&self) -> usize {
        0
    }

    /// Without edits it has no origins.
    fn retire(&mut self, _: &Seen, _: bool) {}
}

/// Stores `value` as version `expected + 1`, if the version is now `expected`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Operation<'a> {
    pub expected: u64,
    pub value: &'a [u8],
}

impl<'a> Operation<'a> {
    pub fn encode(self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(10 + self.value.len());
        bytes.put_number(self.expected);
        bytes.put(self.value);
        bytes
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        Ok(Self { expected: reader.number()?, value: reader.0 })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub stored: bool,
    /// The version after the operation.
    pub version: u64,
}

impl Outcome {
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let outcome = Self { stored: reader.byte()? != 0, version: reader.number()? };
        reader.finish().map(|()| outcome)
    }
}

/// An untouched register is empty, at version 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct View<'a> {
    pub version: u64,
    pub value: &'a [u8],
}

impl<'a> View<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        Ok(Self { version: reader.number()?, value: reader.0 })
    }
}
