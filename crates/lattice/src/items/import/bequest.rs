//! Bringing what stands in for the ids that the other copy has dropped, so that no repeat of one counts beside its import.
//!
//! Only a collection may change what is [forgotten](crate::items::forgotten), and an import is no entry. So that comes in
//! the texts of unsets that take nothing, which no client's unset has. They are consulted until a collection takes them in.

use std::borrow::Cow;

use super::{Draft, Pair};
use crate::items::forgotten::{Forgotten, Memory, Room};
use crate::items::row::{Age, Kind, Row};
use crate::items::{Items, MAX_TEXT, OWN_FIELDS};
use crate::wire::Reader;
use crate::{EditId, Seen};

/// In hexadecimal, a row has room for so many writers with all their runs.
const WRITERS_A_ROW: usize = 4;
/// A text begins with its [end](Forgotten::end), so that a new id is judged without decoding it.
const END_DIGITS: usize = 16;

impl Items {
    /// What the rows that are `chosen` bequeath, in an order that is the same at every replica.
    pub(in crate::items) fn bequests(&self, chosen: impl Fn(&Row) -> bool) -> Vec<Forgotten> {
        if !self.piles.may_have_own_fields() {
            return Vec::new();
        }
        let pile = self.piles.get(self.context(), OWN_FIELDS);
        let mut rows = Vec::from_iter(pile.rows().filter(|it| is_bequest(it) && chosen(it)));
        rows.sort_by_key(|row| row.dot);
        rows.iter().filter_map(|row| decode(row.text)).collect()
    }

    /// [`Forgotten::recall`], with the bequests that no collection has taken in.
    pub(in crate::items) fn recall_with_bequests(&self, id: EditId, age: Age) -> Memory {
        if age.millis() >= Some(self.outline().ids_end) && !self.piles.may_have_own_fields() {
            return Memory::New;
        }
        let may_have =
            |row: &Row| age.millis().zip(split(row.text)).is_none_or(|(millis, (end, _))| millis < end);
        let (own, bequests) = (&self.settled().forgotten, self.bequests(may_have));
        let mut memories = [own].into_iter().chain(&bequests).map(|it| it.recall(id, age));
        memories.find(|it| *it != Memory::New).unwrap_or(Memory::New)
    }

    pub(super) fn all_forgotten(&self) -> Cow<'_, Forgotten> {
        let mut all = Cow::Borrowed(&self.settled().forgotten);
        self.bequests(|_| true).iter().for_each(|it| all.to_mut().join(it, Room::ForAll));
        all
    }
}

pub fn is_bequest(row: &Row) -> bool {
    row.kind == Kind::Unset && !row.text.is_empty()
}

impl<'a> Pair<'a> {
    /// The texts of the rows that the live object needs.
    pub(super) fn bequests(&self) -> Vec<Vec<u8>> {
        let (own, theirs) = (&*self.own.forgotten, &*self.theirs.forgotten);
        let mut all = own.clone();
        all.join(theirs, Room::ForAll);
        let is_needed = self.kinship.may_bequeath && self.has_later_turns() && all != *own;
        if is_needed { theirs.pieces(WRITERS_A_ROW).iter().map(encode).collect() } else { Vec::new() }
    }
}

impl<'a> Draft<'a> {
    pub(super) fn bequeath(&mut self, texts: &'a [Vec<u8>]) {
        for text in texts {
            let row = Row { field: b"-", text, ..Row::new(Row::NEXT_DOT, Kind::Unset, 0) };
            self.make(OWN_FIELDS, row, &Seen::NONE, &[]);
        }
    }
}

fn encode(forgotten: &Forgotten) -> Vec<u8> {
    let mut bytes = Vec::new();
    forgotten.write(&mut bytes);
    debug_assert!(END_DIGITS + 2 * bytes.len() <= MAX_TEXT);
    forgotten
        .end()
        .to_be_bytes()
        .iter()
        .chain(&bytes)
        .flat_map(|byte| format!("{byte:02x}").into_bytes())
        .collect()
}

fn split(text: &[u8]) -> Option<(u64, &[u8])> {
    let (end, rest) = text.split_at_checked(END_DIGITS)?;
    Some((u64::from_str_radix(str::from_utf8(end).ok()?, 16).ok()?, rest))
}

fn decode(text: &[u8]) -> Option<Forgotten> {
    let byte = |digits| u8::from_str_radix(str::from_utf8(digits).ok()?, 16).ok();
    let bytes = split(text)?.1.chunks(2).map(byte).collect::<Option<Vec<_>>>()?;
    [true, false].into_iter().find_map(|has_ids| Forgotten::read(&mut Reader(&bytes), has_ids).ok())
}
