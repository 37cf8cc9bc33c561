//! Entries for tests.

use trellis_lattice::{Key, list};

use super::offer::Attempt;
use crate::claims::entry::{Entry, Operation};
use crate::{RequestId, Seat, Seats};

/// A final one, with an ordered read.
pub fn entry(turn: u64) -> Entry {
    let operation = Operation {
        attempt: Attempt(turn),
        id: RequestId([0; 16]),
        asker: Seat(2),
        time: 0,
        expires: Default::default(),
        brief: false,
        unheard: Seats::NONE,
        step: None,
        doubts: Default::default(),
    };
    Entry { operations: [operation].into(), ..Entry::new(Key::new(list::KIND, "list"), turn) }
}
