//! Reads a list or a counter of format 3, for `trellis-migrate` alone.
//!
//! That format stores edits, not quantities, so only its own counting rules can say what a list showed. Beside `numbers`, every
//! other file is `crates/lattice` of e3f7f27, less what reading never calls. **Fix nothing here:** a migrated list must
//! show what its users saw.

#![allow(dead_code, reason = "decoding fills fields that only a replica would read")]

mod bag;
mod name;
mod object;
mod points;
mod table;
mod version;
mod wire;

use std::ops::RangeInclusive;

use bag::Bag;
use name::{EditName, Numbered};
pub use object::Malformed;
use object::Point;
use version::{Dot, Origin, Seen};
use wire::{Put, Reader, clamp};

pub struct Shown {
    /// All that a reader saw, as that build encoded it.
    pub view: Vec<u8>,
    /// The hashes of writers' names, each with numbers that alone have named its edits. In order; they may overlap.
    pub numbers: Vec<(u64, RangeInclusive<u64>)>,
}

pub fn list(stored: &[u8]) -> Result<Shown, Malformed> {
    let (mut reader, mut view) = (Reader(stored), Vec::new());
    let (round, claims) = (reader.number()?, reader.sized()?);
    let items = Bag::decode(reader)?;
    view.put_ascii_number(round);
    items.view(Point::Merged, &mut view);
    view.put_ascii_number(0);
    view.put(claims);
    Ok(Shown { view, numbers: items.numbers() })
}

pub fn counter(stored: &[u8]) -> Result<Shown, Malformed> {
    let (mut reader, mut view) = (Reader(stored), Vec::new());
    let (taken, additions) = (reader.signed()?, Bag::decode(reader)?);
    view.put_signed(clamp(additions.sum(b"n", Point::Merged) - i128::from(taken)));
    Ok(Shown { view, numbers: additions.numbers() })
}
