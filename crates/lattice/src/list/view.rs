//! A list as a reader sees it, borrowed from the bytes that `view` wrote.
//!
//! The bytes are the round, the items, an empty name and the claims; then, if more follows, an empty name and the fields;
//! then, if any claim expires, two empty names and the ends of those claims.
//! Numbers are written six bits to an ASCII byte, so the whole is valid UTF-8: it is checked once, not once for each name.

use crate::Malformed;
use crate::wire::{ASCII_MORE, Reader};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct View<'a> {
    pub round: u64,
    items: Items<'a>,
    claims: Claims<'a>,
    fields: Fields<'a>,
    claim_ends: Items<'a>,
}

impl<'a> View<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        Self::decode_with(bytes, |_, _| ())
    }

    /// Gives each of the [items](Self::items) as it passes over them, which saves a second pass. It may do so before an error.
    #[inline]
    pub fn decode_with(bytes: &'a [u8], on_item: impl FnMut(&'a str, i64)) -> Result<Self, Malformed> {
        std::str::from_utf8(bytes).ok().and_then(|text| Self::parse(Text(text), on_item)).ok_or(Malformed)
    }

    #[inline]
    fn parse(mut text: Text<'a>, mut on_item: impl FnMut(&'a str, i64)) -> Option<Self> {
        let round = text.number()?;
        let mut items = Items { text, left: 0 };
        while let Some(name) = Some(text.name()?).filter(|it| !it.is_empty()) {
            on_item(name, text.number()? as i64);
            items.left += 1;
        }
        let mut claims = Claims { text, left: 0 };
        while !text.0.is_empty() && !text.name()?.is_empty() {
            text.name()?;
            claims.left += 1;
        }
        let mut fields = Fields { text, left: 0 };
        while !text.0.is_empty() {
            let (_item, field) = (text.name()?, text.name()?);
            if field.is_empty() {
                break;
            }
            text.name()?;
            fields.left += 1;
        }
        let mut claim_ends = Items { text, left: 0 };
        while !text.0.is_empty() {
            text.name().and_then(|_| text.number())?;
            claim_ends.left += 1;
        }
        Some(Self { round, items, claims, fields, claim_ends })
    }

    /// Names and quantities, in the byte order of the names.
    pub fn items(&self) -> Items<'a> {
        self.items
    }

    /// Items and their holders, in the byte order of the items.
    pub fn claims(&self) -> Claims<'a> {
        self.claims
    }

    /// The items whose claims expire and when, in Unix milliseconds, in the byte order of the items.
    pub fn claim_ends(&self) -> Items<'a> {
        self.claim_ends
    }

    /// Items, fields and texts: the list's own first, and then in the byte order of the items and the fields.
    pub fn fields(&self) -> Fields<'a> {
        self.fields
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Items<'a> {
    text: Text<'a>,
    left: usize,
}

impl<'a> Iterator for Items<'a> {
    type Item = (&'a str, i64);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        self.left = self.left.checked_sub(1)?;
        Some((self.text.name()?, self.text.number()? as i64))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.left, Some(self.left))
    }
}

impl ExactSizeIterator for Items<'_> {}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claims<'a> {
    text: Text<'a>,
    left: usize,
}

impl<'a> Iterator for Claims<'a> {
    type Item = (&'a str, &'a str);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        self.left = self.left.checked_sub(1)?;
        Some((self.text.name()?, self.text.name()?))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.left, Some(self.left))
    }
}

impl ExactSizeIterator for Claims<'_> {}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fields<'a> {
    text: Text<'a>,
    left: usize,
}

impl<'a> Iterator for Fields<'a> {
    type Item = (Option<&'a str>, &'a str, &'a str);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        self.left = self.left.checked_sub(1)?;
        Some((Some(self.text.name()?).filter(|item| !item.is_empty()), self.text.name()?, self.text.name()?))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.left, Some(self.left))
    }
}

impl ExactSizeIterator for Fields<'_> {}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Text<'a>(&'a str);

impl<'a> Text<'a> {
    #[inline]
    fn number(&mut self) -> Option<u64> {
        if let Some(&only @ ..ASCII_MORE) = self.0.as_bytes().first() {
            self.0 = self.0.get(1..)?;
            return Some(only.into());
        }
        let mut reader = Reader(self.0.as_bytes());
        let number = reader.ascii_number().ok()?;
        self.0 = self.0.get(self.0.len() - reader.0.len()..)?;
        Some(number)
    }

    #[inline]
    fn name(&mut self) -> Option<&'a str> {
        let length = usize::try_from(self.number()?).ok()?;
        let (name, rest) = self.0.split_at_checked(length)?;
        self.0 = rest;
        Some(name)
    }
}
