//! Garbage collection: one pass over a bag, as a step of `agreed`.
//!
//! What it does to the agreed rows depends on `agreed` and the [`Cut`] alone, so it is the same at every replica.

use std::collections::BTreeMap;

use super::writers::Writers;
use super::{Bag, is_name};
use crate::table::Name;
use crate::wire::Reader;
use crate::{Dot, Malformed, Seen};

/// What the collections so far have left to remember.
#[derive(Clone, Debug)]
pub(super) struct Collected {
    /// Of the entry that made the last one.
    last_turn: u64,
    /// The join of their cuts.
    seen: Seen,
    turn: u64,
    /// The last one could not fold, and left an item that has enough rows for it.
    owes_fold: bool,
    idle_origins: u64,
    /// What old removals still wait for.
    awaited: Seen,
    writers: Writers,
    seals: BTreeMap<Name, Seal>,
}

#[derive(Clone, Debug)]
struct Seal {
    seen: Seen,
    /// Of the entry that made it.
    turn: u64,
    /// Summing has failed, so it is worth no further entry.
    is_stuck: bool,
}

static NOTHING: Collected = Collected::NONE;

impl Collected {
    const NONE: Self = Self {
        last_turn: 0,
        seen: Seen::NONE,
        turn: 0,
        owes_fold: false,
        idle_origins: 0,
        awaited: Seen::NONE,
        writers: Writers::NONE,
        seals: BTreeMap::new(),
    };

    pub fn or_nothing(collected: &Option<Box<Self>>) -> &Self {
        collected.as_deref().unwrap_or(&NOTHING)
    }

    pub fn is_old(&self, dot: Dot) -> bool {
        self.seen.has(dot)
    }

    pub fn writers(&self) -> &Writers {
        &self.writers
    }

    pub fn read(reader: &mut Reader, agreed: &Seen) -> Result<Option<Box<Self>>, Malformed> {
        let owes_fold = match reader.byte()? {
            0 => return Ok(None),
            mark => mark > 1,
        };
        let behind =
            |dot: Dot| Ok(Dot { number: dot.number.checked_sub(reader.number()?).ok_or(Malformed)?, ..dot });
        let seen = agreed.iter().map(behind).collect::<Result<_, _>>()?;
        let last_turn = reader.number()?;
        let (turn, idle_origins, awaited) = (reader.number()?, reader.number()?, reader.seen()?);
        let (writers, mut seals) = (Writers::read(reader)?, BTreeMap::new());
        for _ in 0..reader.number()? {
            let item = Some(reader.sized()?).filter(|item| is_name(item)).ok_or(Malformed)?;
            let seal = Seal { seen: reader.seen()?, turn: reader.number()?, is_stuck: reader.byte()? != 0 };
            seals.insert(Name::from_slice(item), seal);
        }
        Ok(Some(Box::new(Self { last_turn, seen, turn, owes_fold, idle_origins, awaited, writers, seals })))
    }
}

impl Bag {
    pub(super) fn collected(&self) -> &Collected {
        Collected::or_nothing(&self.collected)
    }
}
