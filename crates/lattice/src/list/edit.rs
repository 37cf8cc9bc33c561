//! What a shopper can do to a list without asking any other replica.

use crate::EditBytes;
use crate::wire::Put;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edit<'a> {
    Add { item: &'a str, quantity: i64 },
    Change { item: &'a str, by: i64 },
    Set { item: &'a str, quantity: i64 },
    Remove { item: &'a str },
}

impl Edit<'_> {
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
}
