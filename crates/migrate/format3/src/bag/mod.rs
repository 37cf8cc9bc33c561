//! A bag of named quantities, as two points in one lattice. Lists and counters are built on it.
//!
//! Every edit, a removal too, is a *row* of its item, and a join is a union of rows. What an item shows is a function
//! of its rows. Both points share one copy of them: a row is agreed if `agreed` has seen its dot. Only an entry takes
//! rows away, and a dot that is seen is never taken again, so no stale delta brings one back.

mod archive;
mod blind;
mod collect;
mod compact;
mod copies;
mod dense;
mod forget;
mod late;
mod long;
mod order;
mod packed;
mod pages;
mod past;
mod pile;
mod retired;
mod row;
mod shares;
mod shelf;
mod shrink;
mod stale;
mod sum;
mod tally;
mod writers;

use collect::Collected;
use retired::Retired;
use row::{Clear, Context};
use shelf::Shelf;

use crate::points::Points;
use crate::wire::{Reader, is_text};
use crate::{Malformed, Point};

/// The longest name of an item, in bytes.
pub const MAX_NAME: usize = 256;
/// What an item counts for beside its name. The rest of its rows is only kept for other replicas, or for late tokens.
pub const ITEM_OVERHEAD: usize = 64;

#[inline]
pub(crate) fn is_name(bytes: &[u8]) -> bool {
    (1..=MAX_NAME).contains(&bytes.len()) && is_text(bytes)
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Bag {
    seen: Points,
    shelf: Shelf,
    /// How many rows are not agreed, and how many no collection has looked at as old.
    fresh: u32,
    young: u32,
    /// The checkouts that some row, here or on its way, may still need to be told of. Oldest first.
    clears: Vec<Clear>,
    collected: Option<Box<Collected>>,
    retired: Retired,
    /// Some row may be [ahead of](Row::is_ahead_of) `agreed`.
    has_row_ahead: bool,
}

impl Bag {
    pub fn decode(mut reader: Reader) -> Result<Self, Malformed> {
        let seen = Points::read(&mut reader)?;
        let retired = Retired::read(&mut reader, &seen)?;
        let (clears, collected) = (read_clears(&mut reader)?, Collected::read(&mut reader, &seen.agreed)?);
        let bag = Self { seen, retired, clears, collected, ..Self::default() };
        let (mut fresh, mut young, mut has_row_ahead) = (0, 0, false);
        let shelf = Shelf::decode(reader, bag.context(), |row| {
            fresh += u32::from(!bag.seen.agreed.has(row.dot));
            young += u32::from(!bag.collected().is_old(row.dot));
            has_row_ahead |= row.is_ahead_of(&bag.seen.agreed);
        })?;
        Ok(Self { shelf, fresh, young, has_row_ahead, ..bag })
    }

    pub fn numbers(&self) -> Vec<(u64, std::ops::RangeInclusive<u64>)> {
        let mut numbers = Vec::from_iter(self.collected().writers().numbers());
        self.shelf.visit(&self.seen.merged, None, |_, pile| {
            pile.for_each_label(|label| {
                let numbered = label.name.numbered.filter(|_| label.name.by_number);
                numbers.extend(numbered.map(|it| (it.writer, it.number..=it.number)));
            });
        });
        numbers.sort_unstable_by_key(|(writer, run)| (*writer, *run.start()));
        numbers
    }

    fn context(&self) -> Context<'_> {
        Context {
            agreed: &self.seen.agreed,
            merged: &self.seen.merged,
            retired: &self.retired,
            clears: &self.clears,
        }
    }

    /// Below zero if decreases outweigh what they decreased.
    pub fn sum(&self, item: &[u8], point: Point) -> i128 {
        let cx = self.context();
        let (summary, pile) = self.shelf.get(item, cx.merged);
        let is_as_merged = point == Point::Merged || pile.count_fresh(cx.agreed) == 0;
        if is_as_merged && (summary.quantity > 0 || !summary.stands) {
            return summary.quantity.into();
        }
        pile.value(cx, point)
    }

    /// Writes the sized name and the quantity of each item that shows, with ASCII numbers.
    pub fn view(&self, point: Point, out: &mut Vec<u8>) {
        self.shelf.view(self.context(), if self.fresh == 0 { Point::Merged } else { point }, out);
    }
}

fn read_clears(reader: &mut Reader) -> Result<Vec<Clear>, Malformed> {
    (0..reader.number()?).map(|_| Ok(Clear { turn: reader.number()?, seen: reader.seen()? })).collect()
}
