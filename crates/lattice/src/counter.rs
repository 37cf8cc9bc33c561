//! A counter: additions merge freely, while resetting and taking from it are ordered.
//!
//! The additions are the edits of one item. A reset removes the agreed ones. A take leaves them be,
//! and adds to an agreed total that is subtracted.

use crate::edited::{Edited, Ordered};
use crate::import::{Kinship, Lacked};
use crate::items::{Items, Kind, Part, Parts};
use crate::list::InDoubt;
use crate::wire::{Put, Reader};
use crate::{EditBytes, MAX_AMOUNT, Malformed, Point};

/// The first letter of a counter's key.
pub const KIND: char = 'c';

pub(crate) const ITEM: &[u8] = b"n";

pub type Counter = Edited<Taken>;

/// How much has been taken from a counter since its last reset.
#[derive(Clone, Debug, Default)]
pub struct Taken(i64);

impl Taken {
    fn value(&self, items: &Items, point: Point) -> i64 {
        items.total(ITEM, point).saturating_sub(self.0)
    }
}

impl Ordered for Taken {
    fn parts(edit: &[u8]) -> Result<Parts<'_>, Malformed> {
        let Edit::Add(amount) = Edit::decode(edit)?;
        Ok([Part { item: ITEM, kind: Kind::Count, amount, field: &[], text: &[] }].into())
    }

    fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        reader.signed().map(Self)
    }

    fn write(&self, out: &mut Vec<u8>) {
        out.put_signed(self.0);
    }

    fn view(&self, items: &Items, point: Point, out: &mut Vec<u8>) {
        out.put_signed(self.value(items, point));
    }

    fn step(&mut self, items: &mut Items, operation: &[u8], outcome: &mut Vec<u8>) -> Result<(), Malformed> {
        let value = self.value(items, Point::Agreed);
        let taken = match Operation::decode(operation)? {
            Operation::Reset => {
                items.check_out();
                self.0 = 0;
                value
            }
            Operation::TakeExactly(wanted) if wanted > value.max(0).unsigned_abs() => 0,
            Operation::Take(wanted) | Operation::TakeExactly(wanted) => {
                let taken = i64::try_from(wanted).unwrap_or(i64::MAX).min(value.max(0));
                self.0 = self.0.saturating_add(taken);
                taken
            }
        };
        outcome.put_signed(taken);
        outcome.put_signed(value - taken);
        Ok(())
    }

    /// The value lacks a lost step, so it cannot say whether an exact take was granted. One that may have been takes what it can.
    fn restore_step(
        &mut self,
        items: &mut Items,
        operation: &[u8],
        outcome: Option<&[u8]>,
        _: &mut InDoubt,
    ) -> Result<(), Malformed> {
        let operation = match Operation::decode(operation)? {
            Operation::TakeExactly(wanted) => Operation::Take(
                outcome.map(Outcome::decode).transpose()?.map_or(wanted, |it| it.taken.unsigned_abs()),
            ),
            other => other,
        };
        self.step(items, &operation.encode(), &mut Vec::new())
    }

    fn lacked_of(own: &Counter, other: &Counter, kinship: &Kinship) -> Lacked {
        own.items.lacked_of_counter(&other.items, kinship, [own.ordered.0, other.ordered.0])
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
    /// Takes this much, or nothing if there is less.
    TakeExactly(u64),
}

impl Operation {
    pub fn encode(self) -> Vec<u8> {
        let mut bytes = Vec::new();
        match self {
            Self::Reset => bytes.put_byte(0),
            Self::Take(amount) | Self::TakeExactly(amount) => {
                bytes.put_byte(if self == Self::Take(amount) { 1 } else { 2 });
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
            2 => Self::TakeExactly(reader.number()?),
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

#[test]
fn an_exact_take_is_all_or_nothing_and_is_restored_as_it_was_told() {
    let (three_left, items) = (Taken(-3), &mut Items::default());
    let (mut counter, mut outcomes) = (three_left.clone(), [Vec::new(), Vec::new()]);
    for (wanted, outcome) in [4, 3].into_iter().zip(&mut outcomes) {
        counter.step(items, &Operation::TakeExactly(wanted).encode(), outcome).unwrap();
    }
    let [nothing, all] = outcomes.each_ref().map(|it| Outcome::decode(it).unwrap());
    assert_eq!([nothing, all], [Outcome { taken: 0, left: 3 }, Outcome { taken: 3, left: 0 }]);
    for (wanted, outcome, left) in [(2, Some(&outcomes[0][..]), 3), (4, None, 0)] {
        let (mut counter, take) = (three_left.clone(), Operation::TakeExactly(wanted).encode());
        counter.restore_step(items, &take, outcome, &mut InDoubt::default()).unwrap();
        assert_eq!(counter.value(items, Point::Agreed), left);
    }
}
