//! A counter: additions merge freely, while resetting and taking from it are ordered.

use crate::wire::{Put, Reader};
use crate::{EditBytes, Malformed};

/// The first letter of a counter's key.
pub const KIND: char = 'c';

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
