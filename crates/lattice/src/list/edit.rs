//! What a shopper can do to a list without asking any other replica.

use smallvec::SmallVec;

use crate::items::{Kind, MAX_BATCH, MAX_TEXT, OWN_FIELDS, Part, is_name};
use crate::wire::{Put, Reader};
use crate::{EditBytes, MAX_AMOUNT, Malformed};

/// A field without an item is the list's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edit<'a> {
    Add { item: &'a str, quantity: i64 },
    Change { item: &'a str, by: i64 },
    Set { item: &'a str, quantity: i64 },
    Remove { item: &'a str },
    Put { item: Option<&'a str>, field: &'a str, text: &'a str },
    Unset { item: Option<&'a str>, field: &'a str },
}

/// Set in an edit's first byte unless an item follows.
const HAS_NO_ITEM: u8 = 8;

impl<'a> Edit<'a> {
    /// The bytes for `prepare`, which rejects names and amounts that are out of bounds.
    pub fn encode(self) -> EditBytes {
        Self::encode_batch(&[self])
    }

    /// They are taken in this order, and all show or none.
    pub fn encode_batch(edits: &[Self]) -> EditBytes {
        let mut bytes = EditBytes::new();
        for edit in edits {
            let (tag, item, amount, field, text) = match *edit {
                Self::Add { item, quantity } => (0, Some(item), Some(quantity), None, None),
                Self::Change { item, by } => (1, Some(item), Some(by), None, None),
                Self::Set { item, quantity } => (2, Some(item), Some(quantity), None, None),
                Self::Remove { item } => (3, Some(item), None, None, None),
                Self::Put { item, field, text } => (4, item, None, Some(field), Some(text)),
                Self::Unset { item, field } => (5, item, None, Some(field), None),
            };
            bytes.put_byte(if item.is_some() { tag } else { tag | HAS_NO_ITEM });
            [item, field, text].into_iter().flatten().for_each(|it| bytes.put_sized(it.as_bytes()));
            amount.into_iter().for_each(|amount| bytes.put_signed(amount));
        }
        bytes
    }

    pub fn decode(bytes: &'a [u8]) -> Result<SmallVec<[Self; 1]>, Malformed> {
        let (mut reader, mut edits) = (Reader(bytes), SmallVec::new());
        while edits.is_empty() || !reader.0.is_empty() && edits.len() < MAX_BATCH {
            edits.push(Self::read(&mut reader)?);
        }
        reader.finish().map(|()| edits)
    }

    #[inline]
    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let name =
            |reader: &mut Reader<'a>| reader.text().ok().filter(|it| is_name(it.as_bytes())).ok_or(Malformed);
        let amount = |reader: &mut Reader, least| {
            reader.signed().ok().filter(|it| (least..=MAX_AMOUNT).contains(it)).ok_or(Malformed)
        };
        let tag = reader.byte()?;
        let item = if tag & HAS_NO_ITEM == 0 { Some(name(reader)?) } else { None };
        Ok(match (tag & !HAS_NO_ITEM, item) {
            (0, Some(item)) => Self::Add { item, quantity: amount(reader, 1)? },
            (1, Some(item)) => Self::Change { item, by: amount(reader, -MAX_AMOUNT)? },
            (2, Some(item)) => Self::Set { item, quantity: amount(reader, 1)? },
            (3, Some(item)) => Self::Remove { item },
            (4, _) => {
                let (field, text) = (name(reader)?, reader.text().ok().filter(|it| it.len() <= MAX_TEXT));
                Self::Put { item, field, text: text.ok_or(Malformed)? }
            }
            (5, _) => Self::Unset { item, field: name(reader)? },
            _ => return Err(Malformed),
        })
    }

    #[inline]
    pub(super) fn part(self) -> Part<'a> {
        let (item, kind, amount, field, text) = match self {
            Self::Add { item, quantity: by } | Self::Change { item, by } => {
                (Some(item), if by > 0 { Kind::Add } else { Kind::Decrease }, by, "", "")
            }
            Self::Set { item, quantity } => (Some(item), Kind::Set, quantity, "", ""),
            Self::Remove { item } => (Some(item), Kind::Remove, 0, "", ""),
            Self::Put { item, field, text } => (item, Kind::Put, 0, field, text),
            Self::Unset { item, field } => (item, Kind::Unset, 0, field, ""),
        };
        Part {
            item: item.map_or(OWN_FIELDS, str::as_bytes),
            kind,
            amount,
            field: field.as_bytes(),
            text: text.as_bytes(),
        }
    }
}
