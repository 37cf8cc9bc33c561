//! One number for each writer, which stands for all its rows up to there once they may be forgotten.

use crate::Malformed;
use crate::wire::Reader;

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

impl Writers {
    pub const NONE: Self = Self(Vec::new());

    pub fn numbers(&self) -> impl Iterator<Item = (u64, std::ops::RangeInclusive<u64>)> {
        self.0.iter().filter(|it| it.day.is_some() && it.through > 0).map(|it| (it.writer, 1..=it.through))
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
