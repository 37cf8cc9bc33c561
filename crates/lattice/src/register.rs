//! A register: bytes that change only by an ordered compare-and-set on their version. It takes no edits.

use crate::Malformed;
use crate::wire::{Put, Reader};

/// The first letter of a register's key.
pub const KIND: char = 'r';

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
