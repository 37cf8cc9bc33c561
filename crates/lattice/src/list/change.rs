//! An edit as replicas log and send it, once its author has decided what it clears.
//!
//! What the author had seen travels beside the change anyway, so the change names only what the session
//! had seen beyond that, which is nearly always nothing.

use crate::Malformed;
use crate::bag::{Change, Kind, is_name};
use crate::wire::{Put, Reader};

const ADDS: u8 = 1;
const SETS: u8 = 2;
const CLEARS: u8 = 4;

pub(super) fn write(change: &Change, out: &mut Vec<u8>) {
    let puts = change.puts.map_or(0, |(kind, _)| if kind == Kind::Set { SETS } else { ADDS });
    out.put_byte(puts | if change.clears.is_some() { CLEARS } else { 0 });
    if let Some(beyond) = &change.clears {
        out.put_seen(beyond);
    }
    if let Some((_, amount)) = change.puts {
        out.put_signed(amount);
    }
    out.put(change.item);
}

#[inline]
pub(super) fn read(bytes: &[u8]) -> Result<Change<'_>, Malformed> {
    let mut reader = Reader(bytes);
    let tag = reader.byte()?;
    let clears = if tag & CLEARS == 0 { None } else { Some(reader.seen()?) };
    let puts = match tag & !CLEARS {
        0 => None,
        ADDS => Some((Kind::Add, reader.signed()?)),
        SETS => Some((Kind::Set, reader.signed()?)),
        _ => return Err(Malformed),
    };
    if is_name(reader.0) { Ok(Change { item: reader.0, clears, puts }) } else { Err(Malformed) }
}
