//! One number for each writer, which stands for all its rows up to there once they may be forgotten.

use crate::wire::{Put, Reader};
use crate::{EditName, Malformed};

/// A day more than is promised, since days are whole here.
const REMEMBERED_DAYS: u32 = 31;
/// Above the bits of a stored day: the writer's `reached` follows.
const HAS_REACHED: u64 = 1 << 34;

#[derive(Clone, Copy, Debug)]
struct Writer {
    writer: u64,
    /// All its numbers up to here are old, or no longer matter.
    through: u64,
    /// When `through` last rose, or a gap began. None if its edits have ids, and so need no memory of their own.
    day: Option<u32>,
    /// It has old rows beyond `through`.
    has_gap: bool,
    /// With a gap, the highest number that had come by `day`. Only the edits below it are surely that old, so only
    /// their gaps may be given up. One above it may have been made a minute ago.
    reached: u64,
}

/// In the order of the writers.
#[derive(Clone, Debug, Default)]
pub(super) struct Writers(Vec<Writer>);

/// An agreed row whose number has yet to be accounted for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Sighting {
    pub writer: u64,
    pub number: u64,
    pub by_number: bool,
    pub is_old: bool,
}

impl Writers {
    pub const NONE: Self = Self(Vec::new());

    fn get(&self, writer: u64) -> Option<&Writer> {
        self.0.binary_search_by_key(&writer, |it| it.writer).ok().map(|at| &self.0[at])
    }

    pub fn through(&self, writer: u64) -> u64 {
        self.get(writer).map_or(0, |it| it.through)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether the writer has named an edit by its number alone.
    pub fn remembers(&self, writer: u64) -> bool {
        self.get(writer).is_some_and(|it| it.day.is_some())
    }

    /// Whether a number alone names this edit, and the writer's number stands for it.
    pub fn stands_for(&self, name: EditName) -> bool {
        let is_within = |it: crate::Numbered| {
            self.get(it.writer).is_some_and(|known| known.day.is_some() && it.number <= known.through)
        };
        name.by_number && name.numbered.is_some_and(is_within)
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.capacity() * size_of::<Writer>()
    }

    /// Moves each writer's number on over its old rows. `days` is the least and the most that the date can be.
    pub fn advance(&mut self, mut sightings: Vec<Sighting>, days: (u32, u32)) {
        let is_expired =
            |writer: &Writer| writer.day.is_some_and(|day| days.0 > day.saturating_add(REMEMBERED_DAYS));
        sightings.sort_unstable();
        let mut sighted = Vec::new();
        for rows in sightings.chunk_by(|a, b| a.writer == b.writer) {
            let unknown =
                Writer { writer: rows[0].writer, through: 0, day: None, has_gap: false, reached: 0 };
            let mut before = self.get(unknown.writer).copied().unwrap_or(unknown);
            // A number beside an id may leap over lower ones. One of those could be an edit's only name, and would
            // then be taken for a repeat. So no leap counts once the writer has named an edit by its number.
            if before.day.is_none() && rows.iter().any(|row| row.by_number) {
                before = Writer { day: Some(days.1), ..unknown };
            }
            let (gives_up, mut after) =
                (before.has_gap && is_expired(&before), Writer { has_gap: false, ..before });
            let (mut is_renewed, mut highest) = (false, 0);
            for row in rows.iter().filter(|row| row.is_old && row.number > before.through) {
                let is_given_up = gives_up && row.number <= before.reached;
                if before.day.is_none() || is_given_up || row.number <= after.through.saturating_add(1) {
                    after.through = row.number;
                } else {
                    after.has_gap |= row.by_number;
                }
                if row.by_number {
                    is_renewed |= after.through > before.through || !before.has_gap || gives_up;
                    highest = row.number;
                }
            }
            if is_renewed {
                (after.day, after.reached) = (Some(days.1), highest);
            }
            if !after.has_gap {
                after.reached = 0;
            }
            let is_needed = after.day.is_some() || after.through > 0 && rows.iter().any(|row| !row.is_old);
            sighted.extend(is_needed.then_some(after));
        }
        let is_sighted =
            |writer: &Writer| sighted.binary_search_by_key(&writer.writer, |it| it.writer).is_ok();
        self.0.retain(|writer| writer.day.is_some() && !is_expired(writer) && !is_sighted(writer));
        self.0.extend(sighted);
        self.0.sort_unstable_by_key(|it| it.writer);
        self.0.shrink_to_fit();
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_number(self.0.len() as u64);
        for it in &self.0 {
            out.put(&it.writer.to_le_bytes());
            out.put_number(it.through);
            let rest = it.day.map_or(0, |day| u64::from(day) + 1) << 1 | u64::from(it.has_gap);
            out.put_number(if it.reached > 0 { rest | HAS_REACHED } else { rest });
            if it.reached > 0 {
                out.put_number(it.reached);
            }
        }
    }

    pub fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let mut writers = Vec::new();
        for _ in 0..reader.number()? {
            let (writer, through, rest) = (reader.fixed()?, reader.number()?, reader.number()?);
            let reached = if rest & HAS_REACHED == 0 { 0 } else { reader.number()? };
            let day = ((rest & !HAS_REACHED) >> 1)
                .checked_sub(1)
                .map(u32::try_from)
                .transpose()
                .map_err(|_| Malformed)?;
            writers.push(Writer { writer, through, day, has_gap: rest & 1 == 1, reached });
        }
        if writers.is_sorted_by(|a, b| a.writer < b.writer) { Ok(Self(writers)) } else { Err(Malformed) }
    }
}
