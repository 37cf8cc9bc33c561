//! The rows of a tall item, as they are stored.
//!
//! A busy item keeps its newest 32 edits from every region, and [packed](super::packed) those would outweigh the rest
//! of its list. A tall item is only ever read whole, so each row can be written against those before it: a number as its
//! distance from the last of its origin or writer, and what it saw as the change from what its origin saw last.
//! An origin's first row names one of the rows just before it to take that from. Origins that follow each other at
//! one replica see much the same, while those of several replicas may differ in hundreds of dots.

use std::collections::VecDeque;

use foldhash::HashMap;

use super::packed::{Form, HAS_FORM, put_summed, read_summed};
use super::row::{Blind, Detail, Kind, Parts, Row};
use crate::wire::{Put, Reader};
use crate::{Dot, EditName, Malformed, Numbered, Origin, Seen};

/// No packed row is empty, so none begins with this.
const MARK: u8 = 0;
const HAS_ID: u8 = 1 << 3;
const NUMBERED: u8 = 1 << 4;
const BY_NUMBER: u8 = 1 << 5;
const ONLY_SEEN: u8 = 1 << 6;
const IS_VOID: u8 = 1 << 7;
const LONG_STEP: u64 = 3;
/// A first row chooses among the pasts of so many rows, once the item has more origins than that.
const RECENT_ROWS: usize = 12;
/// The forms of a decrease. The commonest takes all from one increase. The others count its parts.
const BLIND: u64 = 0;
const ONE_PART: u64 = 1;
const PARTS: u64 = 2;

pub(super) fn is_dense(bytes: &[u8]) -> bool {
    bytes.first() == Some(&MARK)
}

pub(super) fn put_rows<'a>(out: &mut Vec<u8>, origins: &Seen, rows: impl IntoIterator<Item = &'a Row>) {
    let mut coder = Coder::new(origins);
    out.put_byte(MARK);
    rows.into_iter().for_each(|row| coder.put(out, row));
}

/// The start of an item's stored form, from which the writing can go on.
#[derive(Clone, Debug)]
pub(super) struct Prefix {
    origins: Seen,
    coder: Coder,
    bytes: Vec<u8>,
    pub rows: usize,
}

impl Prefix {
    pub fn heap_bytes(&self) -> usize {
        const WRITER_BYTES: usize = 48;
        self.bytes.capacity() + self.coder.writers.known.len() * WRITER_BYTES
    }
}

pub(super) fn read_rows(bytes: &[u8], origins: &Seen) -> Result<Vec<Row>, Malformed> {
    let (mut reader, mut coder, mut rows) = (Reader(bytes), Coder::new(origins), Vec::new());
    reader.byte()?;
    while !reader.0.is_empty() {
        rows.push(coder.read(&mut reader)?);
    }
    Ok(rows)
}

/// Origins or writers, each with the last number that was written for it. One is spelt out when it first occurs.
#[derive(Clone, Debug, Default)]
struct Counters {
    known: Vec<(u64, u64)>,
    places: HashMap<u64, usize>,
}

impl Counters {
    fn learn(&mut self, key: u64) -> usize {
        *self.places.entry(key).or_insert_with(|| {
            self.known.push((key, 0));
            self.known.len() - 1
        })
    }

    fn put(&mut self, out: &mut Vec<u8>, key: u64, number: u64) {
        let (known, place) = (self.known.len(), self.learn(key));
        let is_new = place == known;
        let step = number.wrapping_sub(std::mem::replace(&mut self.known[place].1, number));
        put_with_step(out, if is_new { 0 } else { place as u64 + 1 }, step);
        if is_new {
            out.put(&key.to_le_bytes());
        }
    }

    fn read(&mut self, reader: &mut Reader) -> Result<(u64, u64), Malformed> {
        let (place, step) = read_with_step(reader)?;
        let place = match usize::try_from(place).map_err(|_| Malformed)? {
            0 => self.learn(reader.fixed()?),
            place => place - 1,
        };
        let known = self.known.get_mut(place).ok_or(Malformed)?;
        known.1 = known.1.wrapping_add(step);
        Ok(*known)
    }
}

/// Writes a small count and a difference, in one byte if the difference is below [`LONG_STEP`].
fn put_with_step(out: &mut Vec<u8>, count: u64, step: u64) {
    out.put_number(count << 2 | step.min(LONG_STEP));
    if step >= LONG_STEP {
        out.put_signed(step as i64);
    }
}

fn read_with_step(reader: &mut Reader) -> Result<(u64, u64), Malformed> {
    let both = reader.number()?;
    Ok((both >> 2, if both & LONG_STEP == LONG_STEP { reader.signed()? as u64 } else { both & LONG_STEP }))
}

fn expected_had(saw: &Seen, only_seen: bool) -> Seen {
    if only_seen { saw.clone() } else { Seen::NONE }
}

#[derive(Clone, Debug)]
struct Coder {
    origins: Counters,
    writers: Counters,
    depth: u64,
    /// What each origin's last row saw, and that row itself.
    pasts: HashMap<Origin, Seen>,
    /// Of the last rows, newest first.
    recent: VecDeque<Origin>,
}

impl Coder {
    fn new(seen: &Seen) -> Self {
        let (mut origins, writers, pasts) = (Counters::default(), Counters::default(), HashMap::default());
        seen.iter().for_each(|dot| _ = origins.learn(dot.origin.0));
        Self { origins, writers, depth: 0, pasts, recent: VecDeque::new() }
    }

    fn has_choice(&self, dot: Dot) -> bool {
        self.pasts.len() > RECENT_ROWS && !self.pasts.contains_key(&dot.origin)
    }

    /// What the row with this dot is likely to have seen. If it is its origin's first, going by the row so far `back`.
    fn expected(&self, dot: Dot, only_seen: bool, back: usize) -> Seen {
        let past = self.pasts.get(&dot.origin).or_else(|| self.pasts.get(self.recent.get(back)?));
        let mut expected = past.cloned().unwrap_or_default();
        if !only_seen {
            expected.set(Dot { number: dot.number.saturating_sub(1), ..dot });
        }
        expected
    }

    fn remember(&mut self, row: &Row) {
        let past = self.pasts.entry(row.dot.origin).or_default();
        past.clone_from(&row.saw);
        past.add(row.dot);
        self.depth = row.depth;
        self.recent.truncate(RECENT_ROWS - 1);
        self.recent.push_front(row.dot.origin);
    }

    fn put(&mut self, out: &mut Vec<u8>, row: &Row) {
        let EditName { id, numbered, by_number } = row.name;
        let flag = |is_set: bool, flag| if is_set { flag } else { 0 };
        let naming = flag(id != 0, HAS_ID) | flag(numbered.is_some(), NUMBERED) | flag(by_number, BY_NUMBER);
        let form = Form::of(row);
        let kind = if form.has_flags() { HAS_FORM } else { row.kind as u8 };
        out.put_byte(kind | naming | flag(row.only_seen, ONLY_SEEN) | flag(row.is_void, IS_VOID));
        if kind == HAS_FORM {
            out.put_byte(form.0);
        }
        self.put_dot(out, row.dot);
        if id != 0 {
            out.put(&id.to_le_bytes());
        }
        numbered.inspect(|it| self.writers.put(out, it.writer, it.number));
        out.put_signed(row.amount);
        let choices = if self.has_choice(row.dot) { RECENT_ROWS } else { 1 };
        let changes = |back| (back, row.saw.changes_from(&self.expected(row.dot, row.only_seen, back)));
        let (back, changes) =
            (0..choices).map(changes).min_by_key(|(_, it)| it.len()).expect("there is a choice");
        if choices > 1 {
            out.put_byte(back as u8);
        }
        put_with_step(out, changes.len() as u64, row.depth.wrapping_sub(self.depth));
        changes.into_iter().for_each(|dot| self.put_dot(out, dot));
        match &row.detail {
            Detail::None | Detail::Removal { .. } => {}
            Detail::Fold(summed) => put_summed(out, summed, &row.saw),
            Detail::Blind(blind) => {
                out.put_number(BLIND);
                out.put_number(blind.turn);
                out.put_signed(blind.shrunk);
                let changes = blind.had.changes_from(&expected_had(&row.saw, row.only_seen));
                out.put_number(changes.len() as u64);
                changes.into_iter().for_each(|dot| self.put_dot(out, dot));
            }
            Detail::Named { parts, overdraft: 0 } if parts.len() == 1 && parts[0].1 == row.asked() => {
                out.put_number(ONE_PART);
                self.put_dot(out, parts[0].0);
            }
            Detail::Named { parts, overdraft } => {
                out.put_number(PARTS + parts.len() as u64);
                out.put_signed(*overdraft);
                for (dot, part) in parts {
                    self.put_dot(out, *dot);
                    out.put_signed(*part);
                }
            }
        }
        Form::put_trailer(out, row, |out, dot| self.put_dot(out, dot));
        self.remember(row);
    }

    fn read(&mut self, reader: &mut Reader) -> Result<Row, Malformed> {
        let head = reader.byte()?;
        let form = Form::read(head, reader)?;
        let (kind, dot) = (form.kind()?, self.read_dot(reader)?);
        let (only_seen, is_void) = (head & ONLY_SEEN != 0, head & IS_VOID != 0);
        let id = if head & HAS_ID == 0 { 0 } else { reader.fixed()? };
        let numbered = (head & NUMBERED != 0).then(|| self.writers.read(reader)).transpose()?;
        let numbered = numbered.map(|(writer, number)| Numbered { writer, number });
        let name = EditName { id, numbered, by_number: head & BY_NUMBER != 0 && numbered.is_some() };
        let amount = reader.signed()?;
        let back = if self.has_choice(dot) { reader.byte()?.into() } else { 0 };
        let (count, step) = read_with_step(reader)?;
        let depth = self.depth.wrapping_add(step);
        let saw = self.read_changes(reader, count, self.expected(dot, only_seen, back))?;
        let detail = match kind {
            Kind::Fold if !is_void => Detail::Fold(read_summed(reader, &saw)?),
            Kind::Change if amount < 0 => {
                self.read_decrease(reader, amount, expected_had(&saw, only_seen))?
            }
            Kind::Fold => return Err(Malformed),
            Kind::Add | Kind::Set if amount < 1 => return Err(Malformed),
            Kind::Remove if amount != 0 => return Err(Malformed),
            _ => Detail::None,
        };
        let mut row = Row {
            dot,
            depth,
            kind,
            amount,
            name,
            only_seen,
            is_void,
            outlives_an_increase: false,
            spared_through: 0,
            saw,
            detail,
        };
        form.read_trailer(reader, &mut row, |reader| self.read_dot(reader))?;
        self.remember(&row);
        Ok(row)
    }

    fn read_decrease(
        &mut self,
        reader: &mut Reader,
        amount: i64,
        expected: Seen,
    ) -> Result<Detail, Malformed> {
        Ok(match reader.number()? {
            BLIND => {
                let (turn, shrunk) = (reader.number()?, reader.signed()?);
                let had = reader.number().and_then(|count| self.read_changes(reader, count, expected))?;
                Detail::Blind(Box::new(Blind { had, turn, shrunk, found: Parts::new() }))
            }
            ONE_PART => {
                let part = (self.read_dot(reader)?, amount.saturating_neg());
                Detail::Named { parts: Parts::from_buf([part]), overdraft: 0 }
            }
            form => {
                let overdraft = reader.signed()?;
                let parts = (PARTS..form).map(|_| Ok((self.read_dot(reader)?, reader.signed()?)));
                Detail::Named { parts: parts.collect::<Result<_, _>>()?, overdraft }
            }
        })
    }

    fn read_changes(
        &mut self,
        reader: &mut Reader,
        count: u64,
        mut expected: Seen,
    ) -> Result<Seen, Malformed> {
        for _ in 0..count {
            expected.set(self.read_dot(reader)?);
        }
        Ok(expected)
    }

    fn put_dot(&mut self, out: &mut Vec<u8>, dot: Dot) {
        self.origins.put(out, dot.origin.0, dot.number);
    }

    fn read_dot(&mut self, reader: &mut Reader) -> Result<Dot, Malformed> {
        self.origins.read(reader).map(|(origin, number)| Dot { origin: Origin(origin), number })
    }
}
