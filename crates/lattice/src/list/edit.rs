//! What a shopper can do to a list without asking any other replica.

use crate::bag::{Kind, fingerprint, is_name};
use crate::wire::{Put, Reader};
use crate::{EditBytes, EditHash, EditName, MAX_AMOUNT, Malformed};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edit<'a> {
    Add { item: &'a str, quantity: i64 },
    Change { item: &'a str, by: i64 },
    Set { item: &'a str, quantity: i64 },
    Remove { item: &'a str },
}

impl<'a> Edit<'a> {
    /// The bytes for `prepare`, which rejects names and amounts that are out of bounds.
    pub fn encode(self) -> EditBytes {
        let (tag, item, amount) = match self {
            Self::Add { item, quantity } => (0, item, quantity),
            Self::Change { item, by } => (1, item, by),
            Self::Set { item, quantity } => (2, item, quantity),
            Self::Remove { item } => (3, item, 0),
        };
        let mut bytes = EditBytes::new();
        bytes.put_byte(tag);
        bytes.put_signed(amount);
        bytes.put(item.as_bytes());
        bytes
    }

    /// By which a token names it. None if it leaves nothing for a removal to take.
    pub fn hash(self, name: EditName) -> Option<EditHash> {
        let (item, kind, amount) = self.parts();
        Some(EditHash::new(item.as_bytes(), fingerprint(name, kind, amount)?))
    }

    pub(super) fn parts(self) -> (&'a str, Kind, i64) {
        match self {
            Self::Add { item, quantity } => (item, Kind::Add, quantity),
            Self::Change { item, by } => (item, Kind::Change, by),
            Self::Set { item, quantity } => (item, Kind::Set, quantity),
            Self::Remove { item } => (item, Kind::Remove, 0),
        }
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let (tag, amount) = (reader.byte()?, reader.signed()?);
        let item = std::str::from_utf8(reader.0).map_err(|_| Malformed)?;
        if !is_name(reader.0) || !(-MAX_AMOUNT..=MAX_AMOUNT).contains(&amount) {
            return Err(Malformed);
        }
        match (tag, amount) {
            (0, 1..) => Ok(Self::Add { item, quantity: amount }),
            (1, _) => Ok(Self::Change { item, by: amount }),
            (2, 1..) => Ok(Self::Set { item, quantity: amount }),
            (3, 0) => Ok(Self::Remove { item }),
            _ => Err(Malformed),
        }
    }
}
