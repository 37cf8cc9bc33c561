//! Times below an object's watermark that no forgotten id has.
//!
//! If all clocks are a month ahead, so are the ids that nodes and libraries draw, and so is the watermark. It would
//! refuse every right id for a month. So the times that the ids have skipped are kept, and an id from those is new.
//! No clock has a say in that, so an id that is refused once is refused for good.

use std::ops::Range;

use crate::Malformed;
use crate::wire::{Put, Reader};

/// Gaps that are at least so wide count alike, and the latest stay. Otherwise two holidays would crowd out every leap.
const WIDE_MILLIS: u64 = 3_600_000;

/// The gap with the least is the first to be closed.
pub(super) fn worth(gap: &Range<u64>) -> (u64, u64) {
    ((gap.end - gap.start).min(WIDE_MILLIS), gap.start)
}

/// Those not in use are `0..0`.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Gaps([Range<u64>; 2]);

impl Gaps {
    pub const NONE: Self = Self([0..0, 0..0]);

    #[inline]
    pub fn contain(&self, millis: u64) -> bool {
        self.0.iter().any(|gap| gap.contains(&millis))
    }

    /// An id of this time is forgotten, and the watermark has yet to pass it.
    pub fn note(&mut self, millis: u64, watermark: u64) {
        if millis >= watermark {
            self.offer(watermark..millis);
        } else if let Some(gap) = self.0.iter_mut().find(|gap| gap.contains(&millis)) {
            let Range { start, end } = std::mem::take(gap);
            self.offer(start..millis);
            self.offer(millis + 1..end);
        }
    }

    /// The times that neither has forgotten, below the later of their watermarks.
    pub fn meet(&self, watermark: u64, other: &Self, other_watermark: u64) -> Self {
        let (mut both, end) = (Self::NONE, watermark.max(other_watermark));
        for own in self.0.iter().chain([&(watermark..end)]) {
            for theirs in other.0.iter().chain([&(other_watermark..end)]) {
                both.offer(own.start.max(theirs.start)..own.end.min(theirs.end));
            }
        }
        if both.0.iter().all(|gap| self.0.contains(gap)) && self.0.iter().all(|gap| both.0.contains(gap)) {
            self.clone()
        } else {
            both
        }
    }

    fn offer(&mut self, new: Range<u64>) {
        let worst = &mut self.0[usize::from(worth(&self.0[1]) <= worth(&self.0[0]))];
        if !new.is_empty() && worth(&new) > worth(worst) {
            *worst = new;
        }
    }

    pub fn write(&self, watermark: u64, out: &mut Vec<u8>) {
        for gap in &self.0 {
            out.put_number(gap.end - gap.start);
            if !gap.is_empty() {
                out.put_number(watermark - gap.end);
            }
        }
    }

    pub fn read(watermark: u64, reader: &mut Reader) -> Result<Self, Malformed> {
        let mut gap = || {
            let width = reader.number_up_to(watermark)?;
            let end = if width == 0 { 0 } else { watermark - reader.number_up_to(watermark - width)? };
            Ok(end - width..end)
        };
        Ok(Self([gap()?, gap()?]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(ids: &[u64]) -> (Gaps, u64) {
        ids.iter().fold((Gaps::NONE, 0), |(mut gaps, watermark), id| {
            gaps.note(*id, watermark);
            (gaps, watermark.max(id + 1))
        })
    }

    #[test]
    fn a_leap_of_two_hours_outlasts_holidays_before_it_and_edits_on_both_sides() {
        let minutes = [10_000, 50_000, 90_000, 90_001, 90_121, 90_002, 90_150, 90_120, 90_030];
        let (gaps, _) = after(&minutes.map(|it| it * 60_000));
        assert!((90_031..90_120).all(|minute| gaps.contain(minute * 60_000)));
    }

    proptest::proptest! {
        #[test]
        fn no_time_becomes_new_again(ids in proptest::collection::vec(0..60u64, 1..20)) {
            let ((before, earlier), (gaps, watermark)) = (after(&ids[..ids.len() - 1]), after(&ids));
            assert!(!ids.iter().any(|id| gaps.contain(*id)));
            assert!((0..earlier).all(|time| before.contain(time) || !gaps.contain(time)));
            let mut bytes = Vec::new();
            gaps.write(watermark, &mut bytes);
            assert_eq!(Gaps::read(watermark, &mut Reader(&bytes)).unwrap().0, gaps.0);
        }
    }
}
