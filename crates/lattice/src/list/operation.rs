//! The ordered operations of a list, and their outcomes.

use std::num::NonZeroU32;

use ring::digest::{SHA256, SHA256_OUTPUT_LEN, digest};

use super::View;
use crate::Malformed;
use crate::wire::{Put, Reader};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation<'a> {
    /// With `for_s`, it expires after so many seconds.
    Claim {
        item: &'a str,
        shopper: &'a str,
        for_s: Option<NonZeroU32>,
    },
    /// All of them, or none.
    ClaimAll {
        items: Names<'a>,
        shopper: &'a str,
        for_s: Option<NonZeroU32>,
    },
    Release {
        item: &'a str,
        shopper: &'a str,
    },
    Checkout {
        shopper: &'a str,
        round: u64,
    },
    /// A checkout that wins only if the list has just these items.
    CheckoutExpecting {
        shopper: &'a str,
        round: u64,
        items: ItemsDigest,
    },
    Erase,
    /// Gives all of a shopper's claims on these items a new end, or none of them. Without `for_s` they have no end.
    Keep {
        items: Names<'a>,
        shopper: &'a str,
        for_s: Option<NonZeroU32>,
    },
}

/// Stands for a list's items and their quantities, so that an entry is as short for a long list.
///
/// It is a cryptographic hash, since whoever adds items could otherwise choose ones that go unnoticed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ItemsDigest([u8; SHA256_OUTPUT_LEN]);

impl ItemsDigest {
    /// The items must come in the byte order of their names.
    pub fn of<'a>(items: impl IntoIterator<Item = (&'a str, i64)>) -> Self {
        let mut bytes = Vec::new();
        for (name, quantity) in items {
            bytes.put_sized(name.as_bytes());
            bytes.put_signed(quantity);
        }
        Self(digest(&SHA256, &bytes).as_ref().try_into().expect("it has that length"))
    }
}

/// The items of one claim or keep, in the caller's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Names<'a>(&'a [u8]);

impl<'a> Names<'a> {
    pub fn pack(names: &[impl AsRef<str>], buffer: &'a mut Vec<u8>) -> Self {
        buffer.clear();
        names.iter().for_each(|name| buffer.put_sized(name.as_ref().as_bytes()));
        Self(buffer)
    }

    fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut rest = Self(bytes);
        (rest.by_ref().count() > 0 && rest.0.is_empty()).then_some(Self(bytes)).ok_or(Malformed)
    }
}

impl<'a> Iterator for Names<'a> {
    type Item = &'a str;

    fn next(&mut self) -> Option<&'a str> {
        let mut reader = Reader(self.0);
        reader.text().ok().inspect(|_| self.0 = reader.0)
    }
}

/// The items that one claim has won, with their quantities, in the byte order of their names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Quantities<'a>(&'a [u8]);

impl<'a> Iterator for Quantities<'a> {
    type Item = (&'a str, i64);

    fn next(&mut self) -> Option<Self::Item> {
        let mut reader = Reader(self.0);
        let next = (reader.text().ok()?, reader.signed().ok()?);
        self.0 = reader.0;
        Some(next)
    }
}

impl<'a> Operation<'a> {
    /// The items that it claims.
    pub(crate) fn claimed(self) -> impl Iterator<Item = &'a str> {
        let (one, several) = match self {
            Self::Claim { item, .. } => (Some(item), Names(&[])),
            Self::ClaimAll { items, .. } => (None, items),
            _ => (None, Names(&[])),
        };
        one.into_iter().chain(several)
    }

    /// The round that it would check out.
    pub fn checkout_round(self) -> Option<u64> {
        match self {
            Self::Checkout { round, .. } | Self::CheckoutExpecting { round, .. } => Some(round),
            _ => None,
        }
    }

    pub fn shopper(self) -> Option<&'a str> {
        match self {
            Self::Claim { shopper, .. }
            | Self::ClaimAll { shopper, .. }
            | Self::Release { shopper, .. }
            | Self::Checkout { shopper, .. }
            | Self::CheckoutExpecting { shopper, .. }
            | Self::Keep { shopper, .. } => Some(shopper),
            Self::Erase => None,
        }
    }

    /// The bytes for `step`, which accepts them whatever the names are.
    pub fn encode(self) -> Vec<u8> {
        let seconds = |for_s: Option<NonZeroU32>| for_s.map_or(0, |it| it.get().into());
        let (tag, item, shopper, number) = match self {
            Self::Claim { item, shopper, for_s } => (0, item.as_bytes(), shopper, seconds(for_s)),
            Self::Release { item, shopper } => (1, item.as_bytes(), shopper, 0),
            Self::Checkout { shopper, round } => (2, &[][..], shopper, round),
            Self::Erase => (4, &[][..], "", 0),
            Self::ClaimAll { items, shopper, for_s } => (3, items.0, shopper, seconds(for_s)),
            Self::CheckoutExpecting { shopper, round, ref items } => (5, &items.0[..], shopper, round),
            Self::Keep { items, shopper, for_s } => (6, items.0, shopper, seconds(for_s)),
        };
        let mut bytes = Vec::with_capacity(8 + item.len() + shopper.len());
        bytes.put_byte(tag);
        bytes.put_number(number);
        bytes.put_sized(item);
        bytes.put_sized(shopper.as_bytes());
        bytes
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let (tag, number, item, shopper) =
            (reader.byte()?, reader.number()?, reader.sized()?, reader.text()?);
        reader.finish()?;
        let name = || str::from_utf8(item).map_err(|_| Malformed);
        let for_s = || u32::try_from(number).map(NonZeroU32::new).map_err(|_| Malformed);
        match tag {
            0 => Ok(Self::Claim { item: name()?, shopper, for_s: for_s()? }),
            1 => Ok(Self::Release { item: name()?, shopper }),
            2 => Ok(Self::Checkout { shopper, round: number }),
            3 => Ok(Self::ClaimAll { items: Names::decode(item)?, shopper, for_s: for_s()? }),
            4 => Ok(Self::Erase),
            5 => {
                let items = ItemsDigest(item.try_into().map_err(|_| Malformed)?);
                Ok(Self::CheckoutExpecting { shopper, round: number, items })
            }
            6 => Ok(Self::Keep { items: Names::decode(item)?, shopper, for_s: for_s()? }),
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
    Erased,
    Changed,
    Kept,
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
    /// Of a claim of several items that was won.
    pub quantities: Quantities<'a>,
    /// Of a claim of several items that was not: the first that is held or absent. Of a keep: the first that is not held.
    pub item: Option<&'a str>,
    /// Of a checkout that was won: the list as it was bought.
    pub receipt: Option<View<'a>>,
    /// Who bought it. Outcomes that the migration has carried over do not say.
    pub buyer: Option<&'a str>,
}

/// The first byte of an outcome. The round follows it, then whatever that kind of outcome names.
pub(super) mod tag {
    pub const CLAIM_WON: u8 = 0;
    pub const CLAIM_LOST: u8 = 1;
    pub const ABSENT: u8 = 2;
    pub const RELEASED: u8 = 3;
    pub const NOT_HELD: u8 = 4;
    pub const MIGRATED_CHECKOUT_WON: u8 = 5;
    pub const CHECKOUT_LOST: u8 = 6;
    pub const ALL_WON: u8 = 7;
    pub const ONE_LOST: u8 = 8;
    pub const ONE_ABSENT: u8 = 9;
    pub const CHECKOUT_WON: u8 = 10;
    pub const ERASED: u8 = 11;
    /// What a later erase leaves of a receipt, and of any other outcome.
    pub const REDACTED_RECEIPT: u8 = 12;
    pub const REDACTED: u8 = 13;
    pub const CHANGED: u8 = 14;
    pub const KEPT: u8 = 15;
    pub const ONE_NOT_HELD: u8 = 16;
}

impl<'a> Outcome<'a> {
    /// The round that these bytes are the receipt of. It costs the same however long they are.
    pub fn round_bought(bytes: &[u8]) -> Option<u64> {
        let [tag::CHECKOUT_WON | tag::REDACTED_RECEIPT, rest @ ..] = bytes else { return None };
        Reader(rest).number().ok()
    }

    /// The round in which it was taken, unless an erase has left nothing of it.
    pub fn round_of(bytes: &[u8]) -> Option<u64> {
        Reader(bytes.get(1..)?).number().ok()
    }

    pub fn ends_its_round(bytes: &[u8]) -> bool {
        matches!(
            bytes.first(),
            Some(&(tag::CHECKOUT_WON | tag::MIGRATED_CHECKOUT_WON | tag::REDACTED_RECEIPT | tag::ERASED))
        )
    }

    /// Whether it shows that all earlier outcomes are erased.
    pub fn shows_an_erase(bytes: &[u8]) -> bool {
        Self::is_redacted(bytes) || bytes.first() == Some(&tag::ERASED)
    }

    /// What a later erase leaves of an outcome. It cannot be decoded, but a receipt still has its round.
    pub fn redacted(bytes: &[u8]) -> Vec<u8> {
        let Some(round) = Self::round_bought(bytes) else { return vec![tag::REDACTED] };
        let mut redacted = vec![tag::REDACTED_RECEIPT];
        redacted.put_number(round);
        redacted
    }

    pub fn is_redacted(bytes: &[u8]) -> bool {
        matches!(bytes.first(), Some(&(tag::REDACTED | tag::REDACTED_RECEIPT)))
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let (tag, round) = (reader.byte()?, reader.number()?);
        let plain = |verdict| Self {
            verdict,
            round,
            holder: None,
            quantity: None,
            quantities: Quantities::default(),
            item: None,
            receipt: None,
            buyer: None,
        };
        let outcome = match tag {
            tag::CLAIM_WON => {
                Self { holder: Some(reader.text()?), quantity: Some(reader.signed()?), ..plain(Verdict::Won) }
            }
            tag::CLAIM_LOST => Self { holder: Some(reader.text()?), ..plain(Verdict::Lost) },
            tag::ABSENT => plain(Verdict::Absent),
            tag::RELEASED => plain(Verdict::Released),
            tag::NOT_HELD => plain(Verdict::NotHeld),
            tag::CHECKOUT_WON | tag::MIGRATED_CHECKOUT_WON => {
                let buyer = (tag == tag::CHECKOUT_WON).then(|| reader.text()).transpose()?;
                return Ok(Self { buyer, receipt: Some(View::decode(reader.0)?), ..plain(Verdict::Won) });
            }
            tag::ERASED => plain(Verdict::Erased),
            tag::CHECKOUT_LOST => plain(Verdict::Lost),
            tag::ALL_WON => {
                let (holder, quantities) = (Some(reader.text()?), Quantities(reader.0));
                let mut rest = quantities;
                rest.by_ref().for_each(drop);
                reader.0 = rest.0;
                Self { holder, quantities, ..plain(Verdict::Won) }
            }
            tag::ONE_LOST => {
                Self { item: Some(reader.text()?), holder: Some(reader.text()?), ..plain(Verdict::Lost) }
            }
            tag::ONE_ABSENT => Self { item: Some(reader.text()?), ..plain(Verdict::Absent) },
            tag::CHANGED => plain(Verdict::Changed),
            tag::KEPT => plain(Verdict::Kept),
            tag::ONE_NOT_HELD => Self { item: Some(reader.text()?), ..plain(Verdict::NotHeld) },
            _ => return Err(Malformed),
        };
        reader.finish().map(|()| outcome)
    }
}

/// Logs hold these bytes, and replicas that hashed items in different ways would decide a checkout differently.
#[test]
fn the_operations_of_format_6_keep_their_bytes() {
    let items = ItemsDigest::of([("milk", 2), ("tea", 300)]);
    assert_eq!(items.0, digest(&SHA256, b"\x04milk\x04\x03tea\xd8\x04").as_ref());
    let checkout = Operation::CheckoutExpecting { shopper: "ann", round: 7, items };
    let keep = Operation::Keep { items: Names(b"\x03tea"), shopper: "ann", for_s: NonZeroU32::new(9) };
    for (operation, bytes) in [
        (checkout, [b"\x05\x07\x20", &items.0[..], b"\x03ann"].concat()),
        (keep, b"\x06\x09\x04\x03tea\x03ann".to_vec()),
    ] {
        assert_eq!((operation.encode(), Operation::decode(&bytes)), (bytes.clone(), Ok(operation)));
    }
}
