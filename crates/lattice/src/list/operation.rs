//! The ordered operations of a list, and their outcomes.

use super::View;
use crate::Malformed;
use crate::wire::{Put, Reader};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation<'a> {
    Claim { item: &'a str, shopper: &'a str },
    Release { item: &'a str, shopper: &'a str },
    Checkout { shopper: &'a str, round: u64 },
}

impl<'a> Operation<'a> {
    /// The bytes for `step`, which accepts them whatever the names are.
    pub fn encode(self) -> Vec<u8> {
        let (tag, item, shopper, round) = match self {
            Self::Claim { item, shopper } => (0, item, shopper, 0),
            Self::Release { item, shopper } => (1, item, shopper, 0),
            Self::Checkout { shopper, round } => (2, "", shopper, round),
        };
        let mut bytes = Vec::with_capacity(8 + item.len() + shopper.len());
        bytes.put_byte(tag);
        bytes.put_number(round);
        bytes.put_sized(item.as_bytes());
        bytes.put_sized(shopper.as_bytes());
        bytes
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let (tag, round, item, shopper) = (reader.byte()?, reader.number()?, reader.text()?, reader.text()?);
        reader.finish()?;
        match tag {
            0 => Ok(Self::Claim { item, shopper }),
            1 => Ok(Self::Release { item, shopper }),
            2 => Ok(Self::Checkout { shopper, round }),
            _ => Err(Malformed),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Won,
    Lost,
    Absent,
    Released,
    NotHeld,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome<'a> {
    pub verdict: Verdict,
    /// The round in which the operation was taken.
    pub round: u64,
    /// Of a claim that was won or lost.
    pub holder: Option<&'a str>,
    /// Of a claim that was won.
    pub quantity: Option<i64>,
    /// Of a checkout that was won: the list as it was bought.
    pub receipt: Option<View<'a>>,
}

/// The first byte of an outcome. The round follows it, then whatever that kind of outcome names.
pub(super) mod tag {
    pub const CLAIM_WON: u8 = 0;
    pub const CLAIM_LOST: u8 = 1;
    pub const ABSENT: u8 = 2;
    pub const RELEASED: u8 = 3;
    pub const NOT_HELD: u8 = 4;
    pub const CHECKOUT_WON: u8 = 5;
    pub const CHECKOUT_LOST: u8 = 6;
}

impl<'a> Outcome<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let (tag, round) = (reader.byte()?, reader.number()?);
        let plain = |verdict| Self { verdict, round, holder: None, quantity: None, receipt: None };
        let outcome = match tag {
            tag::CLAIM_WON => {
                Self { holder: Some(reader.text()?), quantity: Some(reader.signed()?), ..plain(Verdict::Won) }
            }
            tag::CLAIM_LOST => Self { holder: Some(reader.text()?), ..plain(Verdict::Lost) },
            tag::ABSENT => plain(Verdict::Absent),
            tag::RELEASED => plain(Verdict::Released),
            tag::NOT_HELD => plain(Verdict::NotHeld),
            tag::CHECKOUT_WON => {
                return Ok(Self { receipt: Some(View::decode(reader.0)?), ..plain(Verdict::Won) });
            }
            tag::CHECKOUT_LOST => plain(Verdict::Lost),
            _ => return Err(Malformed),
        };
        reader.finish().map(|()| outcome)
    }
}
