//! Rows as bytes, the same in memory, on disk and in a delta.
//!
//! A packed row is its size, its dot and its content. A change is a row's content and its item's name.
//! A dot names its origin by its place in a version vector that is stored beside it, if it has one there.
//! A row's depth, its writer and a long vector are written against those of the rows before.

use smallvec::SmallVec;

use super::row::{AboutCopies, Blind, Detail, Kind, Parts, Row, Run, Share, Span, Summed};
use super::shares::MAX_SHARES;
use crate::wire::{Put, Reader};
use crate::{Dot, EditName, Malformed, Numbered, Origin, Seen};

const KINDS: [Kind; 6] = [Kind::Add, Kind::Change, Kind::Set, Kind::Remove, Kind::Count, Kind::Fold];
const KIND: u8 = 7;
/// In place of the kind. A [`Form`] then follows the name.
pub(super) const HAS_FORM: u8 = 6;
const HAS_ID: u8 = 1 << 3;
const NUMBERED: u8 = 1 << 4;
const BY_NUMBER: u8 = 1 << 5;
const SAME_WRITER: u8 = 1 << 6;
/// It says `only_seen`, or saw more than its own origin's rows.
const HAS_SAW: u8 = 1 << 7;
/// Beside the count of a fold's shares: a run follows them for each of its origins.
const HAS_RUNS: u64 = 1 << 8;
const MAX_NAMED: usize = 32;
const NAMED_BITS: u32 = MAX_NAMED.ilog2() + 1;
/// A vector with more dots than this is written as its difference from the last such, if that is shorter.
const LONG_SAW: usize = 4;

/// A row's kind, with the flags for which its first byte has no room. A void row's is just its kind.
#[derive(Clone, Copy)]
pub(super) struct Form(pub u8);

impl Form {
    const NOT_VOID: u8 = 1 << 3;
    const ABOUT_COPIES: u8 = 1 << 4;
    const IS_SPARED: u8 = 1 << 5;
    const OUTLIVES: u8 = 1 << 6;
    const HAS_FOUND: u8 = 1 << 7;

    #[inline]
    pub fn of(row: &Row) -> Self {
        let flag = |is_set: bool, flag| if is_set { flag } else { 0 };
        let marks = flag(!row.is_void, Self::NOT_VOID) | flag(row.outlives_an_increase, Self::OUTLIVES);
        let trailer = flag(row.spared_through > 0, Self::IS_SPARED)
            | flag(row.about_copies().is_some(), Self::ABOUT_COPIES)
            | flag(!row.found().is_empty(), Self::HAS_FOUND);
        Self(row.kind as u8 | marks | trailer)
    }

    /// Of a row whose first byte is `head`.
    #[inline]
    pub fn read(head: u8, reader: &mut Reader) -> Result<Self, Malformed> {
        let form = if head & KIND == HAS_FORM { reader.byte()? } else { head & KIND | Self::NOT_VOID };
        Ok(Self(form))
    }

    #[inline]
    pub fn kind(self) -> Result<Kind, Malformed> {
        KINDS.get(usize::from(self.0 & KIND)).copied().ok_or(Malformed)
    }

    #[inline]
    pub fn is_void(self) -> bool {
        self.0 & Self::NOT_VOID == 0
    }

    /// Whether it says more than the kind, and whether the row is void.
    #[inline]
    pub fn has_flags(self) -> bool {
        self.0 >= Self::ABOUT_COPIES
    }

    /// Writes the details that come last in a row.
    #[inline]
    pub fn put_trailer<O: Put>(out: &mut O, row: &Row, mut put_dot: impl FnMut(&mut O, Dot)) {
        if row.spared_through > 0 {
            out.put_number(row.spared_through);
        }
        if let Some(AboutCopies { had, named }) = row.about_copies() {
            let count = had.as_ref().map_or(0, |had| had.iter().len() as u64 + 1);
            out.put_number(count << NAMED_BITS | named.len() as u64);
            had.iter().flat_map(Seen::iter).for_each(|dot| put_dot(out, dot));
            named.iter().for_each(|it| out.put(&it.to_le_bytes()));
        }
        // The lowest bit of each total says whether another follows.
        for (at, (dot, total)) in row.found().iter().enumerate() {
            put_dot(out, *dot);
            out.put_number((*total as u64) << 1 | u64::from(at + 1 < row.found().len()));
        }
    }

    #[inline]
    pub fn read_trailer(
        self,
        reader: &mut Reader,
        row: &mut Row,
        mut read_dot: impl FnMut(&mut Reader) -> Result<Dot, Malformed>,
    ) -> Result<(), Malformed> {
        if self.0 & Self::IS_SPARED != 0 {
            row.spared_through = reader.number()?;
        }
        row.outlives_an_increase = self.0 & Self::OUTLIVES != 0;
        if self.0 & (Self::ABOUT_COPIES | Self::HAS_FOUND) == 0 {
            return Ok(());
        }
        let (mut copies, mut found, mut has_more) = (None, Parts::new(), self.0 & Self::HAS_FOUND != 0);
        if self.0 & Self::ABOUT_COPIES != 0 {
            let counts = reader.number()?;
            let count = (counts >> NAMED_BITS).checked_sub(1);
            let had = count.map(|count| (0..count).map(|_| read_dot(reader)).collect()).transpose()?;
            let named = (0..counts % (1 << NAMED_BITS)).map(|_| reader.fixed()).collect::<Result<_, _>>()?;
            copies = AboutCopies::boxed(had, named);
        }
        while has_more {
            let (dot, total) = (read_dot(reader)?, reader.number()?);
            found.push((dot, (total >> 1) as i64));
            has_more = total & 1 == 1;
        }
        match (row.kind, &mut row.detail) {
            (Kind::Set | Kind::Remove, detail) => *detail = Detail::Removal { found, copies },
            (_, Detail::Blind(blind)) if copies.is_none() => blind.found = found,
            _ => return Err(Malformed),
        }
        Ok(())
    }
}

/// Writes or reads the rows of one item, in order.
pub(super) struct Coder<'a> {
    origins: &'a Seen,
    writer: u64,
    depth: u64,
    /// The last long vector that a row saw. Without it, the rows of an item that many lives have changed would grow
    /// with the square of the lives.
    long_saw: Seen,
}

impl<'a> Coder<'a> {
    pub fn new(origins: &'a Seen) -> Self {
        Self { origins, writer: 0, depth: 0, long_saw: Seen::NONE }
    }

    #[inline]
    pub fn put(&mut self, out: &mut impl Put, row: &Row) {
        let mut bytes = SmallVec::<[u8; 64]>::new();
        self.put_dot(&mut bytes, row.dot);
        self.put_content(&mut bytes, row);
        out.put_sized(&bytes);
    }

    #[inline]
    pub fn put_content(&mut self, out: &mut impl Put, row: &Row) {
        let EditName { id, numbered, by_number } = row.name;
        let is_implied = |dot: &Dot| sees_own_origin(row.kind, row.only_seen) && dot.origin == row.dot.origin;
        let saw: Seen = row.saw.iter().filter(|dot| !is_implied(dot)).collect();
        let same_writer = numbered.is_some_and(|it| it.writer == self.writer);
        let flag = |is_set: bool, flag| if is_set { flag } else { 0 };
        let has_saw = !saw.is_empty() || row.only_seen;
        let naming = flag(id != 0, HAS_ID) | flag(numbered.is_some(), NUMBERED) | flag(by_number, BY_NUMBER);
        let form = Form::of(row);
        let kind = if row.is_void || form.has_flags() { HAS_FORM } else { row.kind as u8 };
        out.put_byte(kind | naming | flag(same_writer, SAME_WRITER) | flag(has_saw, HAS_SAW));
        if id != 0 {
            out.put(&id.to_le_bytes());
        }
        if let Some(Numbered { writer, number }) = numbered {
            if !same_writer {
                out.put(&writer.to_le_bytes());
            }
            out.put_number(number);
            self.writer = writer;
        }
        if kind == HAS_FORM {
            out.put_byte(form.0);
        }
        out.put_number(row.depth.wrapping_sub(std::mem::replace(&mut self.depth, row.depth)));
        if row.kind != Kind::Remove {
            out.put_signed(row.amount);
        }
        if has_saw {
            self.put_saw(out, saw, row.only_seen);
        }
        self.put_detail(out, row);
        Form::put_trailer(out, row, |out, dot| self.put_dot(out, dot));
    }

    fn put_saw(&mut self, out: &mut impl Put, saw: Seen, only_seen: bool) {
        let is_long = saw.iter().len() > LONG_SAW;
        let changes =
            is_long.then(|| saw.changes_from(&self.long_saw)).filter(|it| it.len() < saw.iter().len());
        let count = changes.as_ref().map_or(saw.iter().len(), Vec::len) as u64;
        out.put_number(count << 2 | u64::from(changes.is_some()) << 1 | u64::from(only_seen));
        match changes {
            Some(changes) => changes.into_iter().for_each(|dot| self.put_dot(out, dot)),
            None => saw.iter().for_each(|dot| self.put_dot(out, dot)),
        }
        if is_long {
            self.long_saw = saw;
        }
    }

    /// Also says whether the row is `only_seen`.
    fn read_saw(&mut self, reader: &mut Reader) -> Result<(Seen, bool), Malformed> {
        let head = reader.number()?;
        let mut saw = if head & 2 == 0 { Seen::NONE } else { self.long_saw.clone() };
        for _ in 0..head >> 2 {
            saw.set(self.read_dot(reader)?);
        }
        if saw.iter().len() > LONG_SAW {
            self.long_saw = saw.clone();
        }
        Ok((saw, head & 1 == 1))
    }

    #[inline]
    fn put_detail(&self, out: &mut impl Put, row: &Row) {
        match &row.detail {
            Detail::None | Detail::Removal { .. } => {}
            Detail::Fold(summed) => put_summed(out, summed, &row.saw),
            Detail::Blind(blind) => {
                out.put_number(0);
                out.put_number(blind.turn);
                out.put_signed(blind.shrunk);
                out.put_number(blind.had.iter().len() as u64);
                blind.had.iter().for_each(|dot| self.put_dot(out, dot));
            }
            Detail::Named { parts, overdraft } => {
                out.put_number(parts.len() as u64 + 1);
                out.put_signed(*overdraft);
                for (dot, part) in parts {
                    self.put_dot(out, *dot);
                    out.put_signed(*part);
                }
            }
        }
    }

    #[inline]
    fn put_dot(&self, out: &mut impl Put, dot: Dot) {
        match self.origins.iter().position(|known| known.origin == dot.origin) {
            Some(place) => out.put_number(place as u64 + 1),
            None => {
                out.put_number(0);
                out.put(&dot.origin.0.to_le_bytes());
            }
        }
        out.put_number(dot.number);
    }

    #[inline(always)]
    fn read_dot(&self, reader: &mut Reader) -> Result<Dot, Malformed> {
        let origin = match usize::try_from(reader.number()?).map_err(|_| Malformed)? {
            0 => Origin(reader.fixed()?),
            place => self.origins.iter().nth(place - 1).ok_or(Malformed)?.origin,
        };
        Ok(Dot { origin, number: reader.number()? })
    }

    #[inline]
    fn read_dots(&self, reader: &mut Reader, count: u64) -> Result<Seen, Malformed> {
        let mut seen = Seen::default();
        for _ in 0..count {
            seen.add(self.read_dot(reader)?);
        }
        Ok(seen)
    }

    #[inline(always)]
    pub fn read_name(&mut self, reader: &mut Reader) -> Result<(u8, EditName), Malformed> {
        let head = reader.byte()?;
        let id = if head & HAS_ID == 0 { 0 } else { reader.fixed()? };
        if head & (NUMBERED | SAME_WRITER) == NUMBERED {
            self.writer = reader.fixed()?;
        }
        let numbered = match head & NUMBERED {
            0 => None,
            _ => Some(Numbered { writer: self.writer, number: reader.number()? }),
        };
        Ok((head, EditName { id, numbered, by_number: head & BY_NUMBER != 0 && numbered.is_some() }))
    }

    #[inline]
    pub fn read_content(&mut self, reader: &mut Reader, dot: Dot) -> Result<Row, Malformed> {
        let (head, name) = self.read_name(reader)?;
        let form = Form::read(head, reader)?;
        let (kind, is_void) = (form.kind()?, form.is_void());
        self.depth = self.depth.wrapping_add(reader.number()?);
        let amount = if kind == Kind::Remove { 0 } else { reader.signed()? };
        let (mut saw, only_seen) =
            if head & HAS_SAW == 0 { (Seen::NONE, false) } else { self.read_saw(reader)? };
        if sees_own_origin(kind, only_seen) {
            saw.add(Dot { number: dot.number.saturating_sub(1), ..dot });
        }
        let detail = match kind {
            Kind::Fold if is_void => return Err(Malformed),
            Kind::Fold => Detail::Fold(read_summed(reader, &saw)?),
            Kind::Change if amount < 0 => self.read_decrease(reader)?,
            Kind::Add | Kind::Set if amount < 1 => return Err(Malformed),
            _ => Detail::None,
        };
        let mut row = Row {
            dot,
            depth: self.depth,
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
        Ok(row)
    }

    fn read_decrease(&self, reader: &mut Reader) -> Result<Detail, Malformed> {
        let Some(count) = reader.number()?.checked_sub(1) else {
            let (turn, shrunk) = (reader.number()?, reader.signed()?);
            let had = reader.number().and_then(|count| self.read_dots(reader, count))?;
            return Ok(Detail::Blind(Box::new(Blind { had, turn, shrunk, found: Parts::new() })));
        };
        let (overdraft, mut parts) = (reader.signed()?, Parts::new());
        for _ in 0..count {
            parts.push((self.read_dot(reader)?, reader.signed()?));
        }
        Ok(Detail::Named { parts, overdraft })
    }

    fn put_share(&self, out: &mut impl Put, share: &Share) {
        let Row { dot, name, amount, saw, .. } = &share.face;
        let flags = u64::from(name.numbered.is_some()) << 1 | u64::from(share.makes_offer);
        out.put_number((saw.iter().len() as u64) << 2 | flags);
        std::iter::once(*dot).chain(saw.iter()).for_each(|dot| self.put_dot(out, dot));
        if let Some(Numbered { writer, number }) = name.numbered {
            out.put(&writer.to_le_bytes());
            out.put_number(number);
        }
        out.put_signed(*amount);
        out.put_signed(share.increases);
        out.put_number(share.forgives as u64);
        out.put_number((share.forgives >> 64) as u64);
    }

    fn read_share(&self, reader: &mut Reader) -> Result<Share, Malformed> {
        let (head, dot) = (reader.number()?, self.read_dot(reader)?);
        let saw = self.read_dots(reader, head >> 2)?;
        let numbered = match head & 2 {
            0 => None,
            _ => Some(Numbered { writer: reader.fixed()?, number: reader.number()? }),
        };
        let (face, increases) = (Share::face(dot, numbered, reader.signed()?, saw), reader.signed()?);
        let forgives = u128::from(reader.number()?) | u128::from(reader.number()?) << 64;
        Ok(Share { face, increases, forgives, makes_offer: head & 1 == 1 })
    }
}

/// `dots` are those of the fold.
pub(super) fn put_summed(out: &mut impl Put, summed: &Summed, dots: &Seen) {
    out.put_signed(summed.increases);
    out.put_number(summed.spans.len() as u64);
    for span in &summed.spans {
        out.put(&span.writer.to_le_bytes());
        out.put_number(span.first);
        out.put_number(span.last);
    }
    out.put_number(summed.shares.len() as u64 | if summed.runs.is_empty() { 0 } else { HAS_RUNS });
    summed.shares.iter().for_each(|share| Coder::new(dots).put_share(out, share));
    for (run, last) in summed.runs.iter().zip(dots.iter()) {
        let length = last.number.saturating_sub(run.first.number);
        out.put_number(
            length.min(u64::MAX >> 2) << 2 | u64::from(run.taken != 0) << 1 | u64::from(run.is_broken),
        );
        out.put_signed(run.total);
        if run.taken != 0 {
            out.put_signed(run.taken);
        }
    }
}

pub(super) fn read_summed(reader: &mut Reader, dots: &Seen) -> Result<Box<Summed>, Malformed> {
    let (increases, count) = (reader.signed()?, reader.number()?);
    let span = |_| Ok(Span { writer: reader.fixed()?, first: reader.number()?, last: reader.number()? });
    let spans = (0..count).map(span).collect::<Result<_, _>>()?;
    let head = reader.number()?;
    let count = Some(head & !HAS_RUNS).filter(|count| *count <= MAX_SHARES as u64).ok_or(Malformed)?;
    let shares = (0..count).map(|_| Coder::new(dots).read_share(reader)).collect::<Result<_, _>>()?;
    let run = |last: Dot| {
        let (head, total) = (reader.number()?, reader.signed()?);
        let first = Dot { number: last.number.checked_sub(head >> 2).ok_or(Malformed)?, ..last };
        Ok(Run {
            first,
            total,
            taken: if head & 2 == 0 { 0 } else { reader.signed()? },
            is_broken: head & 1 == 1,
        })
    };
    let runs = dots.iter().filter(|_| head & HAS_RUNS != 0).map(run).collect::<Result<_, _>>()?;
    Ok(Box::new(Summed { increases, spans, shares, runs }))
}

/// Such a row saw all its origin's earlier ones, which goes without saying.
fn sees_own_origin(kind: Kind, only_seen: bool) -> bool {
    !only_seen && kind != Kind::Fold
}

/// The packed rows of one item.
#[derive(Clone, Copy)]
pub(super) struct Packed<'a> {
    pub bytes: &'a [u8],
    origins: &'a Seen,
}

impl<'a> Packed<'a> {
    pub fn new(bytes: &'a [u8], origins: &'a Seen) -> Self {
        Self { bytes, origins }
    }

    #[inline(always)]
    pub fn rows(self) -> Unpacker<'a> {
        Unpacker { bytes: self.bytes, coder: Coder::new(self.origins) }
    }

    /// Much faster than reading whole rows.
    #[inline]
    pub fn dots(self) -> impl Iterator<Item = Dot> + 'a {
        let mut rows = self.rows();
        std::iter::from_fn(move || Some(rows.read_dot().ok()?.0))
    }

    #[inline]
    pub fn labels(self) -> impl Iterator<Item = Label> + 'a {
        let mut rows = self.rows();
        std::iter::from_fn(move || {
            let (dot, mut content) = rows.read_dot().ok()?;
            let (head, name) = rows.coder.read_name(&mut content).ok()?;
            Some(Label {
                dot,
                name,
                is_fold: Form::read(head, &mut content).ok()?.kind().ok()? == Kind::Fold,
            })
        })
    }
}

/// Reads packed rows, up to the first that is malformed.
pub(super) struct Unpacker<'a> {
    bytes: &'a [u8],
    /// Ready to write the row that follows those that were read.
    pub coder: Coder<'a>,
}

impl<'a> Unpacker<'a> {
    #[inline(always)]
    fn read_dot(&mut self) -> Result<(Dot, Reader<'a>), Malformed> {
        let mut rest = Reader(self.bytes);
        let mut row = Reader(rest.sized()?);
        self.bytes = rest.0;
        Ok((self.coder.read_dot(&mut row)?, row))
    }

    #[inline]
    fn read(&mut self) -> Result<Row, Malformed> {
        let (dot, mut content) = self.read_dot()?;
        self.coder.read_content(&mut content, dot)
    }

    /// Checks bytes from outside, shows `note` each row, and counts them.
    #[inline]
    pub fn check(mut self, agreed: &Seen, mut note: impl FnMut(&Row)) -> Result<usize, Malformed> {
        let mut count = 0;
        while !self.bytes.is_empty() {
            note(check_dot(&self.read()?, agreed, self.coder.origins)?);
            count += 1;
        }
        if count > 0 { Ok(count) } else { Err(Malformed) }
    }
}

/// Only rows within `agreed` may be folds.
#[inline]
pub(super) fn check_dot<'a>(row: &'a Row, agreed: &Seen, merged: &Seen) -> Result<&'a Row, Malformed> {
    let Row { dot, kind, .. } = *row;
    let within = if kind == Kind::Fold { agreed } else { merged };
    if dot.number > 0 && dot.is_edit() && within.has(dot) { Ok(row) } else { Err(Malformed) }
}

/// As much of a row as can be read quickly.
#[derive(Clone, Copy)]
pub(super) struct Label {
    pub dot: Dot,
    pub name: EditName,
    pub is_fold: bool,
}

impl Label {
    pub fn of(row: &Row) -> Self {
        Self { dot: row.dot, name: row.name, is_fold: row.kind == Kind::Fold }
    }
}

impl Iterator for Unpacker<'_> {
    type Item = Row;

    #[inline]
    fn next(&mut self) -> Option<Row> {
        if self.bytes.is_empty() { None } else { self.read().ok() }
    }
}

pub(super) fn put_rows<'a>(out: &mut impl Put, origins: &Seen, rows: impl IntoIterator<Item = &'a Row>) {
    let mut coder = Coder::new(origins);
    rows.into_iter().for_each(|row| coder.put(out, row));
}
